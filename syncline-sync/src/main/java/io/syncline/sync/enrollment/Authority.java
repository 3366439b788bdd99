package io.syncline.sync.enrollment;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.Publication;
import io.syncline.core.partition.Subscription;
import io.syncline.core.time.Clock;
import io.syncline.core.util.FeatureLevel;
import io.syncline.core.util.Text;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.sync.consensus.Ballot;
import io.syncline.sync.consensus.RollbackGuard;
import io.syncline.sync.control.ControlProto.BallotBody;
import io.syncline.sync.control.ControlProto.ChainEntry;
import io.syncline.sync.control.ControlProto.PartitionNames;
import io.syncline.sync.control.ControlProto.RecordBody;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.ControlProto.SkipRecord;
import io.syncline.sync.control.ControlProto.SubscriptionRecord;
import io.syncline.sync.control.ControlRecord;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.Incarnation;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.control.RecordTable;
import io.syncline.sync.control.SkippedPredecessor;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.CertificateAuthority;
import io.syncline.sync.security.Credentials;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.Signer;
import io.syncline.sync.security.SiteCertificate;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Signs and stores the records that only headquarters may issue. Every method blocks. */
public final class Authority {
  private static final long RENEWAL_WINDOW_MILLIS = CertificateAuthority.LIFETIME_MILLIS / 2;

  private final ControlStore store;
  private final Signer signer;
  private final Clock clock;
  private final RandomGenerator random;

  /** Fails if {@code store} is not that of headquarters. */
  public Authority(ControlStore store, Clock clock, RandomGenerator random) {
    this.store = store;
    this.signer = store.getAuthoritySigner();
    this.clock = clock;
    this.random = random;
  }

  /** Generates the keys of a new fleet and returns the identity of its headquarters. */
  public static CredentialsFile generateFleetKeys(
      String name, Clock clock, RandomGenerator random) {
    Signer signer = Signer.generateKey(random);
    SiteIdentity identity =
        new SiteIdentity(SiteIdentity.HEADQUARTERS_SITE_ID, name, Role.HEADQUARTERS);
    long nowMillis = clock.getEpochMillis();
    Credentials credentials =
        new CertificateAuthority(signer).issueCredentials(identity, nowMillis, random);
    ControlRecord record =
        signCertificate(credentials.certificate(), PartitionIdSet.ALL, nowMillis, signer);
    return new CredentialsFile(
        credentials, record.signed().toByteString(), List.of(), List.of(), signer);
  }

  /**
   * Stores the first chain entries: the initial site ids and the highest feature level, then the
   * adopted schema's versions.
   */
  public static void startChain(
      ControlStore store,
      List<Migration> migrations,
      PartitionStore partitions,
      Clock clock,
      RandomGenerator random) {
    Authority authority = new Authority(store, clock, random);
    long incarnation = Incarnation.confirmIncarnation(store, random);
    ChainEntry.Builder first =
        draftNextEntry(store.getView(), incarnation)
            .setReservedIdBlocks(SiteIdBlocks.createInitialBlocks())
            .setOwnedIdBlocks(SiteIdBlocks.createInitialBlocks())
            .setIsPartitioned(partitions.isPartitioned())
            .setFeatureLevel(FeatureLevel.HIGHEST.getNumber());
    store.addRecords(List.of(authority.signChainEntry(first.build())));
    for (Migration migration : migrations) {
      ChainEntry.Builder entry = draftNextEntry(store.getView(), incarnation);
      setPublication(entry, new Publication(List.of(migration)));
      store.addRecords(List.of(authority.signChainEntry(entry.build())));
    }
    if (partitions.isPartitioned()) {
      authority.addPartitions(partitions.listNames());
    }
    new RollbackGuard(store, clock, random).assumeConfirmed();
  }

  /** Returns an entry that follows the chain and changes nothing but the incarnation. */
  public static ChainEntry.Builder draftNextEntry(FleetView view, long incarnation) {
    ChainEntry.Builder entry = view.getChainHead().toBuilder();
    if (entry.getIncarnation() != incarnation) {
      entry.setIncarnation(incarnation).clearOwnedIdBlocks();
    }
    return entry
        .setFeatureLevel(view.getFeatureLevel().getNumber())
        .setPosition(view.getChainLength() + 1)
        .setPreviousHash(ByteString.copyFrom(view.getChainHash().toBytes()));
  }

  public static void setPublication(ChainEntry.Builder entry, Publication publication) {
    entry
        .setSchemaVersion(publication.getLastMigration().getVersion())
        .setMigration(ByteString.copyFrom(publication.encode()));
  }

  /**
   * Starts an operation and returns the incarnation that it runs as. Renewal comes first, because
   * any newer record of the authority makes peers enforce the expiries before it.
   */
  public long beginOperation() {
    if (store.refreshView().getChainLength() == 0) {
      throw new SynclineException(
          "headquarters has lost control.db; restore a backup, or run 'syncline serve' until"
              + " another site has connected and returned the records");
    }
    renewCertificates();
    return Incarnation.confirmIncarnation(store, random);
  }

  public Signed signChainEntry(ChainEntry entry) {
    return signRecord(RecordBody.newBuilder().setChainEntry(entry)).signed();
  }

  /** Stores a block of a migration's rows. It has no issue time, so equal blocks are one record. */
  public void storeResidualBlock(ResidualBlock block) {
    ControlRecord record =
        ControlRecord.signRecord(
            RecordBody.newBuilder()
                .setResidualBlock(block.content())
                .setPartitionId(block.partitionId()),
            0,
            signer);
    store.callInTransaction(
        view -> {
          store.appendOwnRecord(record);
          return true;
        });
  }

  public Ballot signBallot(BallotBody body) {
    return Ballot.signBallot(body, signer);
  }

  /**
   * Renews each unrevoked site's certificate in the second half of its life. It first revokes each
   * enrollment that has returned after the revocation of its name.
   */
  public int renewCertificates() {
    return store.callInTransaction(
        view -> {
          long nowMillis = getIssueMillis();
          List<SiteCertificate> certificates =
              store.callWithTable(RecordTable::listCertificates).stream()
                  .filter(known -> !view.isRevoked(known.identity().siteId()))
                  .toList();
          certificates.stream()
              .filter(view::isNameRevoked)
              .forEach(
                  lost ->
                      store.appendOwnRecord(
                          signRecord(
                              RecordBody.newBuilder().setRevokedSiteId(lost.identity().siteId()))));
          List<SiteCertificate> dueCertificates =
              certificates.stream()
                  .filter(due -> due.expiryMillis() - nowMillis < RENEWAL_WINDOW_MILLIS)
                  .filter(due -> !view.isNameRevoked(due))
                  .toList();
          for (SiteCertificate due : dueCertificates) {
            SiteCertificate renewed =
                new CertificateAuthority(signer).renewCertificate(due, nowMillis);
            store.appendOwnRecord(
                signCertificate(
                    renewed, view.getDepotPartitions(due.identity().siteId()), nowMillis, signer));
          }
          return dueCertificates.size();
        });
  }

  /** Returns the ids that the proposer of {@code entry} may give to new sites. */
  public BitSet findFreeIds(ChainEntry.Builder entry) {
    return SiteIdBlocks.findFreeIds(
        entry.getOwnedIdBlocks(), store.callWithTable(RecordTable::readEnrolledSiteIds));
  }

  /** Refuses a name that is repeated or that an unrevoked site has, and an unknown partition. */
  public void checkNames(List<EnrollmentRequest> requests, FleetView view) {
    Set<String> names = new HashSet<>();
    for (EnrollmentRequest request : requests) {
      PartitionChecks.checkSubscription(request.subscription(), view);
      if (request.isRegionalDepot()) {
        PartitionChecks.checkRegionalLevel(request.name(), view);
      }
      if (!names.add(request.name())) {
        throw new SynclineException("the site name '" + request.name() + "' is listed twice");
      }
      if (!findActiveSites(request.name(), view).isEmpty()) {
        throw new SynclineException(
            Text.format(
                "a site named '%s' is already enrolled; choose another name, or revoke it first",
                request.name()));
      }
    }
  }

  /**
   * Enrolls all of {@code requests} or none, and passes the credentials to {@code beforeCommit}.
   */
  public List<CredentialsFile> enrollSites(
      List<EnrollmentRequest> requests,
      List<Address> depotAddresses,
      long incarnation,
      Consumer<List<CredentialsFile>> beforeCommit) {
    return store.callInTransaction(
        view -> {
          checkNames(requests, view);
          BitSet freeIds = selectSiteIds(view, incarnation, requests.size());
          List<ByteString> revocations =
              store.callWithTable(RecordTable::readDepotRevocations).stream()
                  .map(record -> record.signed().toByteString())
                  .toList();
          List<CredentialsFile> files = new ArrayList<>();
          int siteId = 0;
          for (EnrollmentRequest request : requests) {
            siteId = freeIds.nextSetBit(siteId + 1);
            SiteIdentity identity = new SiteIdentity(siteId, request.name(), request.role());
            List<ByteString> records = new ArrayList<>(revocations);
            if (view.isPartitioned() && (!request.role().isDepot() || request.isRegionalDepot())) {
              records.add(
                  storeSubscription(siteId, request.subscription(), getIssueMillis())
                      .signed()
                      .toByteString());
            }
            PartitionIdSet depotPartitions =
                request.isRegionalDepot()
                    ? PartitionIdSet.of(request.subscription())
                    : PartitionIdSet.ALL;
            files.add(enrollSite(view, identity, depotPartitions, records, depotAddresses));
          }
          new RollbackGuard(store, clock, random)
              .recordEnrollments(files.stream().map(file -> file.getIdentity().siteId()).toList());
          beforeCommit.accept(files);
          return files;
        });
  }

  /**
   * Revokes the sites named {@code name}. Revoking a site again changes nothing, except that it can
   * withdraw {@code isKeyDestroyed}. A headquarters that may have lost a later enrollment of the
   * name revokes the name too.
   *
   * @param selectedId limits the revocation to one of the sites that have had the name
   */
  public SiteIdentity revokeSite(String name, OptionalInt selectedId, boolean isKeyDestroyed) {
    SiteIdentity identity = findRequiredSite(name);
    if (identity.role() == Role.HEADQUARTERS) {
      throw new SynclineException("cannot revoke '" + name + "': it is headquarters");
    }
    boolean isConfirmed = new RollbackGuard(store, clock, random).isConfirmed();
    return store.callInTransaction(
        view -> {
          RecordBody.Builder body = RecordBody.newBuilder().setIsKeyDestroyed(isKeyDestroyed);
          List<Integer> siteIds = selectRevokedSites(name, selectedId, isKeyDestroyed, view);
          if (selectedId.isEmpty() && !isConfirmed) {
            body.setRevokedName(name).setNonce(random.nextLong());
            siteIds = siteIds.isEmpty() ? List.of(identity.siteId()) : siteIds;
          }
          for (int siteId : siteIds) {
            // The latest revocation of a name counts, also while the clock is behind the records.
            store.appendOwnRecord(
                ControlRecord.signRecord(
                    body.setRevokedSiteId(siteId), getIssueMillis() + 1, signer));
          }
          return identity;
        });
  }

  /** Returns the sites that need a new revocation record, and fails if the name is ambiguous. */
  private List<Integer> selectRevokedSites(
      String name, OptionalInt selectedId, boolean isKeyDestroyed, FleetView view) {
    List<Integer> namedIds = findSites(name, siteId -> siteId == selectedId.orElse(siteId));
    if (namedIds.isEmpty()) {
      throw new SynclineException(
          Text.format("no site named '%s' has siteId=%d", name, selectedId.orElseThrow()));
    }
    List<Integer> activeIds = namedIds.stream().filter(siteId -> !view.isRevoked(siteId)).toList();
    List<Integer> withdrawnIds =
        namedIds.stream()
            .filter(
                siteId -> !isKeyDestroyed && view.isRevoked(siteId) && !view.isDistrusted(siteId))
            .toList();
    if (activeIds.isEmpty()) {
      return withdrawnIds;
    } else if (withdrawnIds.stream().anyMatch(siteId -> view.findDepotKey(siteId).isPresent())) {
      throw new SynclineException(
          Text.format(
              "nothing was revoked: '%s' names several sites. Pass --site-id with one of %s to revoke the active site, or with one of %s to withdraw --key-destroyed",
              name, activeIds, withdrawnIds));
    }
    return activeIds;
  }

  /** Adds all of {@code names} or none, and returns those that the fleet did not have. */
  public List<String> addPartitions(List<String> names) {
    return store.callInTransaction(
        view -> {
          List<String> newNames = PartitionChecks.selectNewNames(names, view);
          if (!newNames.isEmpty()) {
            store.appendOwnRecord(
                signRecord(
                    RecordBody.newBuilder()
                        .setPartitionNames(PartitionNames.newBuilder().addAllNames(newNames))));
          }
          return newNames;
        });
  }

  /**
   * Replaces the subscription of the device {@code name}. It signs an equal one again, because a
   * restore can have lost a later record.
   */
  public SiteIdentity subscribeDevice(String name, Subscription subscription) {
    SiteIdentity identity = findRequiredSite(name);
    return store.callInTransaction(
        view -> {
          PartitionChecks.checkPartitioned(view);
          PartitionChecks.checkRole(name, identity.role());
          PartitionChecks.checkSubscription(subscription, view);
          if (view.isRevoked(identity.siteId())) {
            throw new SynclineException("cannot subscribe '" + name + "': it has been revoked");
          }
          storeSubscription(identity.siteId(), subscription, getIssueMillis() + 1);
          return identity;
        });
  }

  private ControlRecord storeSubscription(int siteId, Subscription subscription, long issueMillis) {
    ControlRecord record =
        ControlRecord.signRecord(
            RecordBody.newBuilder()
                .setSubscription(
                    SubscriptionRecord.newBuilder()
                        .setSiteId(siteId)
                        .addAllPartitionNames(subscription.getNames())),
            issueMillis,
            signer);
    store.appendOwnRecord(record);
    return record;
  }

  /** Raises the fleet to the highest level, and returns false if it had that level. */
  public boolean raiseFeatureLevel() {
    return store.callInTransaction(
        view -> {
          boolean isLower = view.getFeatureLevel() != FeatureLevel.HIGHEST;
          if (isLower) {
            // Without an issue time, it makes no peer enforce the expiry of a certificate.
            store.appendOwnRecord(
                ControlRecord.signRecord(
                    RecordBody.newBuilder().setFeatureLevel(FeatureLevel.HIGHEST.getNumber()),
                    0,
                    signer));
          }
          return isLower;
        });
  }

  public SkippedPredecessor skipPredecessor(SkippedPredecessor skipped) {
    SkipRecord.Builder skip =
        SkipRecord.newBuilder()
            .setSiteId(skipped.siteId())
            .setBatchHash(ByteString.copyFrom(skipped.batchHash().toBytes()));
    return store.callInTransaction(
        view -> {
          if (!view.getSkippedPredecessors().contains(skipped)) {
            store.appendOwnRecord(signRecord(RecordBody.newBuilder().setSkip(skip)));
          }
          return skipped;
        });
  }

  /**
   * Without voters a reservation would protect nothing, and could contradict chain entries that
   * only devices still hold. The blocks are then derived from the incarnation instead.
   */
  private BitSet selectSiteIds(FleetView view, long incarnation, int idCount) {
    ChainEntry.Builder entry = draftNextEntry(view, incarnation);
    RandomGenerator blockSequence = new SplittableRandom(incarnation);
    BitSet freeIds = findFreeIds(entry);
    while (freeIds.cardinality() < idCount) {
      if (!view.getVoterIds().isEmpty()) {
        throw new SynclineException(
            "a concurrent enrollment used the reserved site ids; run the command again");
      }
      SiteIdBlocks.reserveBlocks(entry, idCount - freeIds.cardinality(), blockSequence);
      freeIds = findFreeIds(entry);
    }
    return freeIds;
  }

  private SiteIdentity findRequiredSite(String name) {
    return store
        .findSite(name)
        .orElseThrow(
            () ->
                new SynclineException(
                    "no site named '" + name + "' is enrolled; 'syncline fleet' lists the sites"))
        .identity();
  }

  private List<Integer> findActiveSites(String name, FleetView view) {
    return findSites(name, siteId -> !view.isRevoked(siteId));
  }

  private List<Integer> findSites(String name, Predicate<Integer> filter) {
    return store.callWithTable(table -> table.findCertificates(name)).stream()
        .map(certificate -> certificate.identity().siteId())
        .filter(filter)
        .toList();
  }

  private CredentialsFile enrollSite(
      FleetView view,
      SiteIdentity identity,
      PartitionIdSet depotPartitions,
      List<ByteString> initialRecords,
      List<Address> depotAddresses) {
    long nowMillis = getIssueMillis();
    long startMillis = view.findRequiredStartMillis(identity.name()).orElse(nowMillis);
    Credentials credentials =
        new CertificateAuthority(signer).issueCredentials(identity, startMillis, nowMillis, random);
    ControlRecord record =
        signCertificate(credentials.certificate(), depotPartitions, nowMillis, signer);
    store.appendOwnRecord(record);
    return new CredentialsFile(
        credentials, record.signed().toByteString(), initialRecords, depotAddresses, null);
  }

  /** A clock that has fallen back would issue certificates that peers see as expired. */
  private long getIssueMillis() {
    return Math.max(clock.getEpochMillis(), store.getView().getPosition().authorityMillis());
  }

  private ControlRecord signRecord(RecordBody.Builder body) {
    return ControlRecord.signRecord(body, getIssueMillis(), signer);
  }

  private static ControlRecord signCertificate(
      SiteCertificate certificate, PartitionIdSet depotPartitions, long nowMillis, Signer signer) {
    return ControlRecord.signRecord(
        RecordBody.newBuilder()
            .setCertificate(certificate.toProto())
            .addAllDepotPartitionIds(depotPartitions.ids()),
        nowMillis,
        signer);
  }
}
