package io.syncline.sync.control;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.Publication;
import io.syncline.core.partition.Subscription;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sync.control.ControlProto.RecordState;
import io.syncline.sync.control.ControlProto.Records;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Signer;
import io.syncline.sync.security.SiteCertificate;
import io.syncline.sync.security.SiteIdentity;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * A site's signed records, in {@code control.db}. Thread-safe, and safe across processes. Every
 * method but the getters blocks on the file.
 */
public final class ControlStore implements AutoCloseable {
  /** The file beside the store by which headquarters notices that it was copied. */
  public static final String MARKER_FILE_NAME = "incarnation";

  private final Database database;
  private final RecordTable table;
  private final LocalStateTable localStates;
  private final ControlFile file;
  private final CredentialsFile identityFile;
  private final DeviceNames deviceNames = new DeviceNames(this);
  private volatile FleetView view;

  private ControlStore(Database database, CredentialsFile identityFile) {
    this.database = database;
    this.table = new RecordTable(database);
    this.localStates = new LocalStateTable(database);
    this.file = new ControlFile(database, identityFile);
    this.identityFile = identityFile;
    this.view = new FleetView(identityFile.credentials());
  }

  /**
   * Opens a store. A missing one starts with the records of the identity; peers supply the rest.
   */
  public static ControlStore open(Path file, CredentialsFile identityFile, Clock clock) {
    ControlFile.checkNoOlderProcess(file, clock);
    Database database = Database.create(file, clock);
    try {
      ControlStore store = new ControlStore(database, identityFile);
      store.callWithRepair(
          () -> {
            store.file.prepareTables(() -> RecordStates.writeOwnState(store, RecordState.CREATED));
            return true;
          });
      store.refreshView();
      return store;
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  /** Fails while a process of an earlier release has {@code file} open. */
  public static void checkNoOlderProcess(Path file, Clock clock) {
    ControlFile.checkNoOlderProcess(file, clock);
  }

  /** Returns the view as of this object's last write or {@link #refreshView}. */
  public FleetView getView() {
    return view;
  }

  public SiteIdentity getIdentity() {
    return identityFile.getIdentity();
  }

  /** Reads what other processes have stored. Costs one lookup if there is nothing. */
  public synchronized FleetView refreshView() {
    view = callWithRepair(() -> database.callInSnapshot(() -> table.advanceView(view)));
    return view;
  }

  /**
   * Like {@link #refreshView}, after it has checked every row and index and repaired any damage.
   */
  public synchronized FleetView verifyFile() {
    if (!callWithRepair(file::isIntact)) {
      repairFile();
    }
    return refreshView();
  }

  /** Fails if this site has learned of its own revocation. */
  public void checkNotRevoked() {
    if (view.isSelfRevoked()) {
      throw new SynclineException(
          Text.format(
              "%s has been revoked, and syncs no more. Its unsent edits are still saved: 'syncline export %s FILE' writes them as SQL for another site. Then enroll it again, and join in a new directory",
              getIdentity(), getDirectory()));
    }
  }

  /** Returns the depots that the site was enrolled with, in their order of preference. */
  public List<Address> getEnrollmentAddresses() {
    return identityFile.depotAddresses();
  }

  /**
   * Returns the addresses given at enrollment, then those that other depots announced. Omits the
   * regional depots that lack a partition of this site.
   */
  public List<Address> getDepotAddresses() {
    FleetView current = view;
    Subscription subscription = current.getSubscription(getIdentity());
    Set<Address> addresses = new LinkedHashSet<>(getEnrollmentAddresses());
    current.getDepots().stream()
        .filter(depot -> !depot.partitions().covers(subscription))
        .forEach(depot -> addresses.remove(depot.address()));
    for (DepotInfo depot : current.listCoveringDepots()) {
      if (depot.address() != null && !depot.identity().equals(getIdentity())) {
        addresses.add(depot.address());
      }
    }
    return List.copyOf(addresses);
  }

  /** Like {@link #getDepotAddresses}, but gives a depot its own address if no other covers it. */
  public List<Address> getServerAddresses() {
    List<Address> addresses = getDepotAddresses();
    return addresses.isEmpty()
        ? view.listCoveringDepots().stream()
            .flatMap(depot -> Stream.ofNullable(depot.address()))
            .toList()
        : addresses;
  }

  /** Finds the name of any site, also on a device that does not store its certificate. */
  public Optional<String> findSiteName(int siteId) {
    return findSite(siteId)
        .map(site -> site.identity().name())
        .or(() -> deviceNames.findName(siteId));
  }

  /** Returns every site for which {@link #findSiteName} finds {@code name}. */
  public List<Integer> listSiteIds(String name) {
    return Stream.concat(
            listSitesByName(name).stream().map(site -> site.identity().siteId()),
            deviceNames.streamSiteIds(name))
        .distinct()
        .toList();
  }

  /** Returns, by site id, the sites whose certificates are stored. A depot stores all. */
  public synchronized List<EnrolledSite> listSites() {
    refreshView();
    return callWithRepair(table::listCertificates).stream().map(this::describeSite).toList();
  }

  /** Returns the ids of {@link #listSites}, without reading the certificates. */
  public BitSet readEnrolledSiteIds() {
    return callWithTable(RecordTable::readEnrolledSiteIds);
  }

  public synchronized Optional<EnrolledSite> findSite(int siteId) {
    refreshView();
    return callWithRepair(() -> table.findCertificate(siteId)).map(this::describeSite);
  }

  /** Returns whether an unrevoked site has the id and the signing key of {@code credentials}. */
  public boolean isEnrolled(CredentialsFile credentials) {
    int siteId = credentials.getIdentity().siteId();
    return !refreshView().isRevoked(siteId)
        && callWithTable(records -> records.findCertificate(siteId))
            .filter(
                known ->
                    known
                        .verifyingKey()
                        .equals(credentials.credentials().certificate().verifyingKey()))
            .isPresent();
  }

  /** Finds a site by name. A revoked site's name can be enrolled again; the new site wins. */
  public Optional<EnrolledSite> findSite(String name) {
    return listSitesByName(name).stream().min(Comparator.comparing(EnrolledSite::isRevoked));
  }

  /** Returns every site that has had {@code name}. */
  private synchronized List<EnrolledSite> listSitesByName(String name) {
    refreshView();
    return callWithRepair(() -> table.findCertificates(name)).stream()
        .map(this::describeSite)
        .toList();
  }

  /** Returns the published migrations above {@code afterVersion}, in order. */
  public synchronized List<Migration> listMigrations(int afterVersion) {
    List<Migration> migrations = new ArrayList<>();
    for (ControlRecord record : callWithRepair(() -> table.readMigrations(afterVersion))) {
      migrations.addAll(
          Publication.decodeMigrations(record.body().getChainEntry().getMigration().toByteArray()));
    }
    migrations.removeIf(migration -> migration.getVersion() <= afterVersion);
    return migrations;
  }

  /** Returns a block of a migration's rows, unless this site lacks it. */
  public Optional<byte[]> findResidualBlock(Hash blockHash) {
    return callWithTable(records -> records.findResidualBlock(blockHash));
  }

  /** Returns each residual block's record, encoded for {@link #importRecords}. */
  public Iterator<byte[]> exportResidualBlocks() {
    return callWithTable(RecordTable::readBlockSequences).stream()
        .mapToObj(this::exportRecord)
        .iterator();
  }

  private byte[] exportRecord(int sequence) {
    Records.Builder encoded = Records.newBuilder();
    callWithTable(records -> records.findRecord(sequence))
        .ifPresent(record -> encoded.addRecords(record.signed()));
    return encoded.build().toByteArray();
  }

  /** Encodes all records but the residual blocks for {@link #importRecords}. */
  public synchronized byte[] exportRecords() {
    Records.Builder records = Records.newBuilder();
    callWithRepair(table::readAllRecords).forEach(record -> records.addRecords(record.signed()));
    return records.build().toByteArray();
  }

  /** Verifies and stores the records that another site exported. */
  public void importRecords(byte[] encoded) {
    importRecords(encoded, new OmittedBlocks(this, 0));
  }

  public void importRecords(byte[] encoded, OmittedBlocks omittedBlocks) {
    List<Signed> records = new ArrayList<>();
    Map<Integer, String> omittedNames = new HashMap<>();
    for (Signed signed : Messages.parseMessage(Records.parser(), encoded).getRecordsList()) {
      ControlRecord record = ControlRecord.fromSigned(signed);
      if (omittedBlocks.containsRecord(record)
          || (!getIdentity().role().isDepot()
              && !view.getPartitionRecords().isStoredByDevice(record, getIdentity().siteId()))) {
        continue;
      }
      if (getIdentity().role().isDepot()
          || CertificateDigests.isStoredByDevice(record, getIdentity().siteId())) {
        records.add(signed);
      } else {
        omittedNames.put(record.getSubject(), record.body().getCertificate().getName());
      }
    }
    addRecords(records);
    if (!omittedNames.isEmpty()) {
      deviceNames.storeNames(omittedNames, Map.of());
    }
  }

  /** Stores the records of {@code source} that are not publications. */
  public void addUnorderedRecords(ControlStore source) {
    addRecords(
        source.callWithTable(RecordTable::readAllRecords).stream()
            .filter(record -> !record.getKind().isChainEntry())
            .map(ControlRecord::signed)
            .toList());
  }

  /**
   * Like {@link #addUnorderedRecords} for an earlier file of this site, with what it knew of them.
   */
  public void copyUnorderedRecords(ControlStore source) {
    addUnorderedRecords(source);
    RecordStates.writeRevocationState(this, RecordStates.mayLackRevocations(source));
    getContactedDepots().updateIds(depotIds -> depotIds.or(source.getContactedDepots().readIds()));
  }

  /** Records that the file came from a backup, and so may lack records that this site had. */
  public void markRestored() {
    RecordStates.writeOwnState(this, RecordState.RESTORED);
    // The directory can still have the marker that a backup's fingerprint describes.
    Incarnation.invalidateIncarnation(this);
  }

  @Override
  public synchronized void close() {
    database.close();
  }

  /** Verifies and stores all of {@code records} or none. Returns their sequences. */
  public BitSet addRecords(List<Signed> records) {
    return callInTransaction(
        initialView -> {
          BitSet sequences = new BitSet();
          FleetView currentView = initialView;
          for (Signed signed : records) {
            ControlRecord record = ControlRecord.fromSigned(signed);
            long sequence = table.findSequence(record);
            if (sequence == 0) {
              // Advancing the view is not free, and only these kinds depend on earlier records.
              if (record.getKind().isChainEntry() || isFromUnknownDepot(record, currentView)) {
                currentView = table.advanceView(currentView);
              }
              sequence = appendVerifiedRecord(record, currentView);
            }
            sequences.set(Math.toIntExact(sequence));
          }
          return sequences;
        });
  }

  /** Runs {@code work} on the latest view, excluding every other writer of any process. */
  public synchronized <T> T callInTransaction(Function<FleetView, T> work) {
    T result =
        callWithRepair(() -> database.callInTransaction(() -> work.apply(table.advanceView(view))));
    refreshView();
    return result;
  }

  public synchronized <T> T callWithTable(Function<RecordTable, T> work) {
    return callWithRepair(() -> work.apply(table));
  }

  /** Stores a record that this site has just signed. Call it inside a transaction. */
  public synchronized void appendOwnRecord(ControlRecord record) {
    if (table.findSequence(record) == 0) {
      table.appendRecord(record);
    }
  }

  /** Returns a value that is not replicated, or an empty array. */
  public synchronized byte[] readLocalState(String name) {
    return callWithRepair(() -> localStates.readValue(name));
  }

  public synchronized void writeLocalState(String name, byte[] value) {
    localStates.writeValue(name, value);
  }

  /** On a device: the depots that it has connected to, except those that a rebuild has undone. */
  public SiteIdSet getContactedDepots() {
    return new SiteIdSet(this, "contacted_depot_ids");
  }

  public DeviceNames getDeviceNames() {
    return deviceNames;
  }

  /** Does nothing on a depot. */
  public void recordDepotContact(int depotId) {
    if (!getIdentity().role().isDepot()) {
      getContactedDepots().addId(depotId);
    }
  }

  public Path getDirectory() {
    return DurableFiles.getParentDirectory(database.getFile());
  }

  public Signer getAuthoritySigner() {
    Signer authority = identityFile.authority();
    if (authority == null) {
      throw new SynclineException(
          Text.format(
              "%s is %s and has no authority key; run this command on the directory of headquarters",
              getDirectory(), getIdentity()));
    }
    return authority;
  }

  /** Runs {@code work}, and again after a repair if it meets damage outside a transaction. */
  private <T> T callWithRepair(Supplier<T> work) {
    try {
      return work.get();
    } catch (RuntimeException e) {
      if (!ControlFile.isDamage(e) || database.isInTransaction()) {
        throw e;
      }
      repairFile();
      return work.get();
    }
  }

  /** Afterwards the site may lack records, as one that was restored from a backup does. */
  private void repairFile() {
    LoggerFactory.getLogger(ControlStore.class)
        .error(
            "{} is damaged; its valid records are kept, and other sites supply the rest; check the disk",
            database.getFile());
    List<Signed> revocations = view.listRevocations();
    file.rebuildTables(this::markRestored);
    view =
        database.callInSnapshot(() -> table.advanceView(new FleetView(identityFile.credentials())));
    addRecords(revocations);
  }

  private static boolean isFromUnknownDepot(ControlRecord record, FleetView view) {
    return record.getKind() == RecordKind.ADDRESS
        && view.findDepotKey(record.getSubject()).isEmpty();
  }

  private long appendVerifiedRecord(ControlRecord record, FleetView currentView) {
    RecordVerifier.verifyRecord(record, currentView);
    if (record.getKind().isChainEntry()) {
      RecordVerifier.checkChainLink(record, currentView);
    }
    return table.appendRecord(record);
  }

  private EnrolledSite describeSite(SiteCertificate certificate) {
    SiteIdentity identity = certificate.identity();
    return new EnrolledSite(
        identity, view.isRevoked(identity.siteId()), certificate.expiryMillis());
  }
}
