package io.syncline.sync.control;

import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.FeatureLevel;
import io.syncline.sync.control.ControlProto.ChainEntry;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.CertificateAuthority;
import io.syncline.sync.security.Credentials;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteCertificate;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.security.VerifyingKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the control records say at one moment. It holds no device but the site itself, so its size
 * follows the depots and the revocations. Immutable once constructed.
 */
public final class FleetView {
  private final SortedMap<Integer, SiteCertificate> depotCertificates = new TreeMap<>();
  private final Map<Integer, ControlRecord> addressRecords = new HashMap<>();
  private final Map<Integer, Signed> revocations = new HashMap<>();
  private final Map<String, ControlRecord> revocationsByName = new HashMap<>();
  private final Set<Integer> distrustedSiteIds = new HashSet<>();
  private final List<SkippedPredecessor> skippedPredecessors = new ArrayList<>();
  private final List<DepotInfo> depots = new ArrayList<>();
  private final Map<Integer, PartitionIdSet> partitionsByDepotId = new HashMap<>();
  private final PartitionHolders holders;
  private final StorePosition position;
  private final CertificateDigests certificateDigests;
  private final PartitionRecords partitionRecords;
  private Credentials credentials;
  private ChainEntry chainHead = ChainEntry.getDefaultInstance();
  private Hash chainHash = Hash.ZERO;
  private int featureLevelNumber;

  FleetView(Credentials credentials) {
    this.credentials = credentials;
    this.position = StorePosition.EMPTY;
    this.certificateDigests = CertificateDigests.EMPTY;
    this.partitionRecords = PartitionRecords.EMPTY;
    this.holders = new PartitionHolders(List.of());
  }

  /** Creates the view that {@code previous} becomes with {@code records}. */
  FleetView(
      FleetView previous,
      List<ControlRecord> records,
      CertificateDigests addedDigests,
      Map<Integer, Long> addedBlockDigests,
      StorePosition position) {
    partitionRecords = previous.partitionRecords.addRecords(records, addedBlockDigests);
    this.position = position;
    certificateDigests = previous.certificateDigests.addDigests(addedDigests);
    credentials = previous.credentials;
    chainHead = previous.chainHead;
    chainHash = previous.chainHash;
    featureLevelNumber = previous.featureLevelNumber;
    depotCertificates.putAll(previous.depotCertificates);
    partitionsByDepotId.putAll(previous.partitionsByDepotId);
    addressRecords.putAll(previous.addressRecords);
    revocations.putAll(previous.revocations);
    revocationsByName.putAll(previous.revocationsByName);
    distrustedSiteIds.addAll(previous.distrustedSiteIds);
    skippedPredecessors.addAll(previous.skippedPredecessors);
    for (ControlRecord record : records) {
      applyRecord(record);
    }
    for (SiteCertificate certificate : depotCertificates.values()) {
      int siteId = certificate.identity().siteId();
      if (!isRevoked(siteId)) {
        depots.add(
            new DepotInfo(
                certificate.identity(),
                certificate.verifyingKey(),
                findAddress(siteId),
                getDepotPartitions(siteId)));
      }
    }
    holders = new PartitionHolders(depots);
  }

  /** Returns the unrevoked depots, headquarters included, by site id. */
  public List<DepotInfo> getDepots() {
    return Collections.unmodifiableList(depots);
  }

  public PartitionHolders getHolders() {
    return holders;
  }

  /**
   * Returns the unrevoked depots that hold every partition of this site. No other depot answers it.
   * Includes this site if it is a depot.
   */
  public List<DepotInfo> listCoveringDepots() {
    return holders.listCoveringDepots(getSubscription(credentials.getIdentity()));
  }

  public boolean hasEverHadRegionalDepot() {
    return !partitionsByDepotId.isEmpty();
  }

  /** Returns all partitions unless {@code siteId} is a regional depot, which can be revoked. */
  public PartitionIdSet getDepotPartitions(int siteId) {
    return partitionsByDepotId.getOrDefault(siteId, PartitionIdSet.ALL);
  }

  /** Returns the unrevoked depots that have announced an address, other than headquarters. */
  public List<Integer> listServedDepotIds() {
    return depots.stream()
        .filter(depot -> depot.identity().role() == Role.DEPOT && depot.address() != null)
        .map(depot -> depot.identity().siteId())
        .toList();
  }

  /** Finds a depot's key. A revoked depot keeps it, since others still relay its streams. */
  public Optional<VerifyingKey> findDepotKey(int siteId) {
    SiteCertificate certificate = depotCertificates.get(siteId);
    return certificate == null ? Optional.empty() : Optional.of(certificate.verifyingKey());
  }

  public boolean isRevoked(int siteId) {
    return revocations.containsKey(siteId);
  }

  /** Returns whether the name of {@code certificate} was revoked after its enrollment. */
  public boolean isNameRevoked(SiteCertificate certificate) {
    return findRequiredStartMillis(certificate.identity().name())
        .filter(millis -> millis != CertificateAuthority.readStartMillis(certificate))
        .isPresent();
  }

  /**
   * Returns the start date by which a certificate shows that it follows the latest revocation of
   * {@code name}. It is derived from the record's id, because clocks cannot order the two across a
   * restore.
   */
  public Optional<Long> findRequiredStartMillis(String name) {
    return Optional.ofNullable(revocationsByName.get(name))
        .map(record -> 1000L * Math.floorMod(record.getId(), 1_000_000_000));
  }

  /** Returns whether the site that holds these records is revoked itself. */
  public boolean isSelfRevoked() {
    return isRevoked(credentials.getIdentity().siteId());
  }

  List<Signed> listRevocations() {
    return List.copyOf(revocations.values());
  }

  public Optional<Signed> findRevocation(int siteId) {
    return Optional.ofNullable(revocations.get(siteId));
  }

  /**
   * Returns whether the site is revoked and its keys may be stolen. If it is a depot, its signature
   * then proves nothing, and only an unrevoked depot can vouch for its ranges.
   */
  public boolean isDistrusted(int siteId) {
    return distrustedSiteIds.contains(siteId);
  }

  public long countDistrustedDepots() {
    return listDistrustedDepotIds().size();
  }

  public List<Integer> listDistrustedDepotIds() {
    return depotCertificates.keySet().stream().filter(this::isDistrusted).toList();
  }

  /** Returns the latest published schema version that this site knows. */
  public int getSchemaVersion() {
    return chainHead.getSchemaVersion();
  }

  public FeatureLevel getFeatureLevel() {
    return FeatureLevel.fromNumber(Math.max(featureLevelNumber, chainHead.getFeatureLevel()));
  }

  public boolean isPartitioned() {
    return chainHead.getIsPartitioned() || !partitionRecords.equals(PartitionRecords.EMPTY);
  }

  /** Returns the partitions that {@code site} may receive. */
  public Subscription getSubscription(SiteIdentity site) {
    return isFullCopyWithoutRecord(site)
        ? Subscription.ALL
        : partitionRecords.getSubscription(site.siteId());
  }

  /**
   * Returns every partition that {@code site} has ever had, because it can have unsent edits in
   * each.
   */
  public Subscription getWritablePartitions(SiteIdentity site) {
    return isFullCopyWithoutRecord(site)
        ? Subscription.ALL
        : partitionRecords.getWritablePartitions(site.siteId());
  }

  private boolean isFullCopyWithoutRecord(SiteIdentity site) {
    return site.role().isDepot() ? getDepotPartitions(site.siteId()).isAll() : !isPartitioned();
  }

  public PartitionRecords getPartitionRecords() {
    return partitionRecords;
  }

  public List<SkippedPredecessor> getSkippedPredecessors() {
    return Collections.unmodifiableList(skippedPredecessors);
  }

  /** Returns the unrevoked depots that vote on the next publication, besides headquarters. */
  public List<Integer> getVoterIds() {
    return chainHead.getVoterIdsList().stream().filter(siteId -> !isRevoked(siteId)).toList();
  }

  /** Returns this site's credentials with its newest certificate. */
  public Credentials getCredentials() {
    return credentials;
  }

  public ChainEntry getChainHead() {
    return chainHead;
  }

  public int getChainLength() {
    return chainHead.getPosition();
  }

  public Hash getChainHash() {
    return chainHash;
  }

  public StorePosition getPosition() {
    return position;
  }

  public CertificateDigests getCertificateDigests() {
    return certificateDigests;
  }

  /** Returns the address that a depot last announced, or null. */
  public @Nullable Address findAddress(int siteId) {
    ControlRecord record = addressRecords.get(siteId);
    return record == null ? null : Address.parse(record.body().getDepotAddress().getAddress());
  }

  public long getAddressVersion(int siteId) {
    ControlRecord record = addressRecords.get(siteId);
    return record == null ? 0 : record.body().getDepotAddress().getVersion();
  }

  private void applyRecord(ControlRecord record) {
    switch (record.getKind()) {
      case MIGRATION, MEMBERSHIP -> {
        chainHead = record.body().getChainEntry().toBuilder().clearMigration().build();
        chainHash = record.hash();
      }
      case DEVICE_CERTIFICATE -> applyOwnRenewal(record.getCertificate());
      case DEPOT_CERTIFICATE -> {
        SiteCertificate certificate = record.getCertificate();
        depotCertificates.putIfAbsent(record.getSubject(), certificate);
        if (record.body().getDepotPartitionIdsCount() > 0) {
          partitionsByDepotId.put(
              record.getSubject(),
              new PartitionIdSet(Set.copyOf(record.body().getDepotPartitionIdsList())));
        }
        applyOwnRenewal(certificate);
      }
      case REVOCATION -> applyRevocation(record);
      case ADDRESS -> applyAddress(record);
      case RESIDUAL_BLOCK, PARTITION_BLOCK, PARTITION_NAMES, SUBSCRIPTION -> {}
      case FEATURE_LEVEL -> featureLevelNumber = Math.max(featureLevelNumber, record.getSubject());
      case SKIP -> {
        Hash batchHash = Hash.fromBytes(record.body().getSkip().getBatchHash().toByteArray());
        skippedPredecessors.add(new SkippedPredecessor(record.getSubject(), batchHash));
      }
    }
  }

  private void applyRevocation(ControlRecord record) {
    if (!record.body().getRevokedName().isEmpty()) {
      revocationsByName.merge(
          record.body().getRevokedName(),
          record,
          BinaryOperator.maxBy(
              Comparator.<ControlRecord>comparingLong(item -> item.body().getIssueMillis())
                  .thenComparingLong(ControlRecord::getId)));
    }
    if (!isDistrusted(record.getSubject())) {
      revocations.put(record.getSubject(), record.signed());
    }
    if (!record.body().getIsKeyDestroyed()) {
      distrustedSiteIds.add(record.getSubject());
    }
  }

  private void applyOwnRenewal(SiteCertificate certificate) {
    if (certificate.isRenewalOf(credentials.certificate())) {
      credentials = credentials.replaceCertificate(certificate);
    }
  }

  /** A restored depot can sign one version twice; the hash then decides, alike on every site. */
  private void applyAddress(ControlRecord record) {
    ControlRecord current = addressRecords.get(record.getSubject());
    int order =
        Long.compare(
            record.body().getDepotAddress().getVersion(), getAddressVersion(record.getSubject()));
    if (current == null || order > 0 || (order == 0 && record.getId() > current.getId())) {
      addressRecords.put(record.getSubject(), record);
    }
  }
}
