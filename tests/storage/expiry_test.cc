// Expiry and requested purges in a real store.
#include <fmt/format.h>

#include <filesystem>

#include "protocol/retention/row_expiry.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

using testing::IsEmpty;

constexpr uint64_t kSecond = 1'000'000;
constexpr uint64_t kStart = 1'800'000'000 * kSecond;
constexpr uint64_t kGracePeriod = 10 * kSecond;

uint64_t get_clock(uint64_t second) { return kStart + second * kSecond; }

std::string make_stamped_item(std::string_view prefix, uint64_t second) {
  std::string item(prefix);
  append_stamp_suffix(item, {get_clock(second), 0, 1}, 0);
  return item;
}

std::string encode_request(uint64_t second, std::string_view results = {}) {
  return encode(RequestRowValue{
      .verdict = {.outcome = Outcome::kCommitted, .stamp = {get_clock(second), 0, 1}, .results = results}});
}

class ExpiryTest : public ::testing::Test {
 protected:
  ExpiryTest() {
    node_.config.options.snapshot_timeout = std::chrono::milliseconds(200);
    node_.reopen();
    get_reader().set_checkpoint_clock(0);
  }

  VersionedReader& get_reader() const { return node_.get_store().get_versioned_reader(); }
  void put_stamped_item(std::string_view prefix, uint64_t second, std::string_view bytes = "x") const {
    node_.get_store().write_row(make_key("p", make_stamped_item(prefix, second)), Value::make_bytes(bytes),
                                {get_clock(second)});
  }
  void put_request(std::string_view id, uint64_t second, std::string_view results = {}) const {
    node_.get_store().write_row(make_key("p", id, RowKind::kRequest),
                                Value::make_bytes(encode_request(second, results)));
  }
  std::string read_request(std::string_view id) {
    return node_.read_row(make_key("p", id, RowKind::kRequest));
  }
  // The horizons take effect 1,000 s after the start, and each later call a second later.
  void publish_horizons() {
    horizons_.clock = std::max(horizons_.clock + kSecond, get_clock(1000));
    node_.get_store().set_horizons(horizons_);
  }
  void expire_history(uint64_t second) {
    horizons_.get_history_horizon("history/") = {get_clock(second), kGracePeriod};
    publish_horizons();
  }
  void save_checkpoint() { node_.save_checkpoint(++checkpoint_index_); }
  // Acts as the worker meanwhile.
  void run_until(const std::function<bool()>& condition) {
    wait_until([&] {
      for (ShardId shard = 0; shard < TestNode::kShardCount; ++shard) node_.poll_store(shard);
      return condition();
    });
  }
  size_t count_tables(Family family) {
    size_t table_count = 0;
    const Manifest manifest = node_.read_manifest();
    for (const auto& run : manifest.runs[family]) table_count += run.size();
    return table_count;
  }
  std::vector<Path> find_files_with(std::string_view bytes) const {
    std::vector<Path> paths;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(node_.config.location.directory)) {
      if (entry.is_regular_file() && read_file(entry.path()).find(bytes) != std::string::npos)
        paths.push_back(entry.path());
    }
    return paths;
  }

  static size_t count_entries(std::string_view bytes) {
    std::vector<Entry> entries;
    EXPECT_TRUE(decode_entries(bytes, entries));
    return entries.size();
  }
  VersionedResult wait_for_result() {
    std::vector<VersionedResult> results;
    run_until([&] {
      get_reader().poll_results(results);
      return !results.empty();
    });
    return results.front();
  }

  TestNode node_;
  Horizons horizons_;
  EpochIndex checkpoint_index_ = 0;
};

TEST_F(ExpiryTest, TablesWhoseRowsHaveAllExpiredAreRemovedWithoutACompaction) {
  horizons_.request_ids = {kStart, kGracePeriod};
  expire_history(0);
  for (const uint64_t second : {10, 100, 200}) {
    put_stamped_item("history/", second);
    put_request(fmt::format("id-{}", second), second);
    save_checkpoint();
  }
  horizons_.request_ids.clock = get_clock(150);
  expire_history(150);
  run_until([&] { return node_.get_store().is_checkpoint_due(); });
  save_checkpoint();
  run_until([&] { return list_files(node_.get_store_directory(), ".sst").size() == 2; });
  EXPECT_EQ(node_.get_statistic("store_expired_tables_total"), 4);
  EXPECT_EQ(node_.get_statistic("store_compacted_bytes_total"), 0);
  node_.reopen();
  node_.get_store().set_serving(true);
  EXPECT_EQ(count_entries(node_.scan_rows({"p", "", "", false, 10, SIZE_MAX})), 1);
  EXPECT_EQ(read_request("id-200"), encode(Value::make_bytes(encode_request(200))));
}

TEST_F(ExpiryTest, MixedTableIsRewrittenOnlyOnceAndKeepsItsOtherRows) {
  for (uint64_t second = 0; second < 100; ++second) {
    put_stamped_item("history/", second, make_random_bytes(1000, second));
    put_stamped_item("queue/", second);
  }
  save_checkpoint();
  for (const uint64_t second : {200, 300, 400}) {
    expire_history(second);
    save_checkpoint();
    run_until([&] { return !node_.storage->is_writing_tables(); });
  }
  EXPECT_EQ(node_.get_statistic("store_purged_tables_total"), 1);
  run_until([&] { return node_.get_statistic("store_table_bytes") < 10'000; });
  node_.get_store().set_serving(true);
  EXPECT_EQ(count_entries(node_.scan_rows({"p", "", "", false, 1000, SIZE_MAX})), 100);
}

TEST_F(ExpiryTest, DigestAndReadsDoNotDependOnWhichExpiredRowsRemain) {
  horizons_.request_ids = {get_clock(50), UINT64_MAX};
  horizons_.results = {get_clock(80), UINT64_MAX};
  horizons_.get_history_horizon("history/") = {get_clock(50), UINT64_MAX};
  put_request("reused", 10);
  put_request("forgotten", 10);
  put_request("read", 60, "results");
  put_stamped_item("history/", 10);
  put_stamped_item("history/", 60);
  save_checkpoint();
  publish_horizons();
  put_request("reused", 90);
  save_checkpoint();
  const uint64_t digest = node_.compute_digest();
  ASSERT_EQ(node_.get_statistic("store_purged_tables_total"), 0);
  node_.get_store().set_serving(true);
  EXPECT_EQ(read_request("reused"), encode(Value::make_bytes(encode_request(90))));
  EXPECT_EQ(read_request("forgotten"), encode(Value{}));

  TestNode other;
  other.reopen();
  other.get_store().set_horizons(horizons_);
  for (const auto& [id, row] :
       {std::pair{"read", encode_request(60, kExpiredResults)}, {"reused", encode_request(90)}})
    other.get_store().write_row(make_key("p", id, RowKind::kRequest), Value::make_bytes(row));
  other.put_bytes("p", make_stamped_item("history/", 60), "x");
  other.save_checkpoint(1);
  EXPECT_EQ(other.compute_digest(), digest);
}

TEST_F(ExpiryTest, SnapshotSeesTheHorizonsOfItsOwnClock) {
  put_stamped_item("history/", 10);
  put_stamped_item("history/", 100);
  save_checkpoint();
  ASSERT_TRUE(get_reader().create_pin(1, get_clock(100)));
  expire_history(50);
  const uint64_t expiry_clock = horizons_.clock;
  expire_history(500);
  save_checkpoint();
  run_until([&] { return count_tables(kStampedFamily) == 0; });
  for (const auto& [clock, expected_count] :
       {std::pair<uint64_t, size_t>{expiry_clock - 1, 2}, {expiry_clock, 1}, {horizons_.clock, 0}}) {
    get_reader().start_scan(1, {"p", "", "", false, 10, SIZE_MAX}, clock);
    EXPECT_EQ(count_entries(wait_for_result().bytes), expected_count);
    get_reader().start_read(2, make_key("p", make_stamped_item("history/", 10)), clock);
    EXPECT_EQ(wait_for_result().bytes != encode(Value{}), expected_count == 2);
  }
  ASSERT_TRUE(get_reader().seal_pin(1, expiry_clock));
  get_reader().start_page(3, 1, {.content = PageContent::kSum});
  EXPECT_EQ(wait_for_result().page.non_integer_count, 1);
}

TEST_F(ExpiryTest, SnapshotBeforeAnExpirySeesARowThatIsResolvedAfterIt) {
  ASSERT_TRUE(get_reader().create_pin(1, get_clock(10)));
  expire_history(50);
  put_stamped_item("history/", 10);
  save_checkpoint();
  for (const uint64_t clock : {horizons_.clock - 1, horizons_.clock}) {
    get_reader().start_scan(1, {"p", "", "", false, 10, SIZE_MAX}, clock);
    EXPECT_EQ(count_entries(wait_for_result().bytes), clock < horizons_.clock ? 1 : 0);
  }
}

TEST_F(ExpiryTest, RequestedPurgeSurvivesARestartAndLeavesNoDeletedValueInAnyFile) {
  const std::string secret = make_random_bytes(64, 1);
  // The value is a negligible part of its table.
  for (uint64_t index = 0; index < 200; ++index)
    node_.put_bytes("p", fmt::format("{}", index), make_random_bytes(1000, index + 2));
  node_.put_bytes("p", "name", secret);
  put_stamped_item("history/", 10, secret);
  put_request("id", 10, secret);
  node_.append_epoch(0, 1, 1, secret);
  node_.sync_log();
  save_checkpoint();
  node_.get_store().write_row(make_key("p", "name"), Value{});
  node_.get_store().write_row(make_key("p", make_stamped_item("history/", 10)), Value{});
  horizons_.results = {get_clock(11), kGracePeriod};
  horizons_.purge = {get_clock(20), get_clock(11)};
  ASSERT_EQ(find_files_with(secret).size(), 4);
  publish_horizons();
  node_.append_epoch(0, 2, 1, "purge");
  node_.sync_log();
  save_checkpoint();
  node_.reopen();
  run_until([&] {
    // A leader keeps logging its clock.
    node_.append_epoch(0, ++checkpoint_index_, 1, "clock");
    node_.sync_log();
    if (node_.get_store().is_checkpoint_due()) node_.save_checkpoint(checkpoint_index_);
    return node_.get_store().get_purged_scope() == horizons_.purge;
  });
  node_.close();
  EXPECT_THAT(find_files_with(secret), IsEmpty());
  node_.reopen();
  EXPECT_EQ(node_.get_store().get_purged_scope(), horizons_.purge);
  node_.get_store().set_serving(true);
  EXPECT_EQ(read_request("id"), encode(Value::make_bytes(encode_request(10, kExpiredResults))));
  EXPECT_EQ(count_entries(node_.scan_rows({"p", "", "", false, 1000, SIZE_MAX})), 200);
}

TEST_F(ExpiryTest, PurgeWaitsForAnEarlierPinOfBufferedRowsButNotForALaterOne) {
  const std::string secret = make_random_bytes(64, 1);
  node_.get_store().write_row(make_key("p", "name"), Value::make_bytes(secret), {get_clock(10)});
  ASSERT_TRUE(get_reader().create_pin(1, get_clock(10)) && get_reader().seal_pin(1, get_clock(10)));
  get_reader().start_page(1, 1, {.content = PageContent::kSum});
  ASSERT_EQ(wait_for_result().page.non_integer_count, 1);
  node_.get_store().write_row(make_key("p", "name"), Value{}, {get_clock(15)});
  horizons_.purge = {get_clock(20), get_clock(20)};
  // A store without a pin shows how long the purge takes.
  node_.get_store(1).set_horizons({.clock = get_clock(1000), .purge = horizons_.purge});
  publish_horizons();
  const auto is_purged = [&](ShardId purged_shard) {
    ++checkpoint_index_;
    for (const ShardId shard : {0, 1}) {
      node_.append_epoch(shard, checkpoint_index_, 1, "clock");
      node_.sync_log();
      if (node_.get_store(shard).is_checkpoint_due()) node_.save_checkpoint(checkpoint_index_, "", shard);
    }
    return node_.get_store(purged_shard).get_purged_scope() == horizons_.purge;
  };
  run_until([&] { return is_purged(1); });
  const auto end_time = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  run_until([&] { return is_purged(0) || std::chrono::steady_clock::now() >= end_time; });
  ASSERT_FALSE(is_purged(0));

  ASSERT_TRUE(get_reader().create_pin(2, horizons_.clock) && get_reader().seal_pin(2, horizons_.clock));
  get_reader().release_pin(1);
  run_until([&] { return is_purged(0); });
  node_.close();
  EXPECT_THAT(find_files_with(secret), IsEmpty());
}

}  // namespace
}  // namespace tideline
