<!--
  Bouncy Castle without its JAR signature. Only the JCE provider, which Syncline does not use, needs
  the signature; verifying it delays every start and excludes the classes from class-data sharing.
-->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>unsigned-bcprov</id>
  <includeBaseDirectory>false</includeBaseDirectory>
  <dependencySets>
    <dependencySet>
      <useProjectArtifact>false</useProjectArtifact>
      <includes>
        <include>org.bouncycastle:bcprov-jdk18on</include>
      </includes>
      <unpack>true</unpack>
      <unpackOptions>
        <includes>
          <include>org/bouncycastle/**</include>
          <include>META-INF/LICENSE*</include>
        </includes>
      </unpackOptions>
    </dependencySet>
  </dependencySets>
</assembly>
