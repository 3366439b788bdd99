<!-- WinSW service definition for a laptop. For a depot, replace the arguments with a serve command. -->
<service>
  <id>syncline</id>
  <name>Syncline</name>
  <description>Keeps the local Syncline database in sync with its depots.</description>
  <executable>%BASE%\..\bin\syncline.cmd</executable>
  <arguments>sync "%ProgramData%\Syncline\site" --watch</arguments>
  <onfailure action="restart" delay="5 sec"/>
  <delayedAutoStart>true</delayedAutoStart>
  <logpath>%ProgramData%\Syncline\site\logs</logpath>
  <log mode="roll-by-size"/>
</service>
