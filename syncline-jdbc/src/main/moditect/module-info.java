/** The JDBC driver and the embedding API. */
module io.syncline.jdbc {
  requires transitive java.sql;
  requires java.sql.rowset;
  requires jdk.management;
  requires jdk.unsupported;
  requires com.github.luben.zstd_jni;
  requires com.sun.jna;
  requires org.bouncycastle.provider;
  requires org.slf4j;

  exports io.syncline.jdbc;

  // These hold only the types in the signatures of io.syncline.jdbc.
  exports io.syncline.core;
  exports io.syncline.core.value;
  exports io.syncline.storage.inspect;
  exports io.syncline.sync.device;

  // For result codes, functions and collations.
  exports org.sqlite;

  provides java.sql.Driver with io.syncline.jdbc.SynclineDriver, org.sqlite.JDBC;
}
