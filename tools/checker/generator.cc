#include "checker/generator.h"

#include <fmt/core.h>

#include <algorithm>

#include "checker/conventions.h"
#include "model/expression.h"

namespace tideline::checker {
namespace {

using Items = std::array<std::string_view, 2>;
constexpr std::string_view kValueItem = "v";
constexpr Items kListItems = {"a", "b"};
constexpr Items kLedgerPrefixes = {"g/", "h/"};
constexpr std::array<std::string_view, 5> kTableItems = {"k", "k0", "k1", "k2", "l"};
constexpr std::array<std::string_view, 5> kLedgerBounds = {"g", "g/", "g0", "h/", "h0"};

constexpr int kMaxLateReadCount = 8;
constexpr uint32_t kFullScanLimit = 100;
static_assert(PartitionPool::kMaxAccessCount + kMaxLateReadCount + 1 <= kMaxPartitionSteps);

enum class Shape : uint8_t {
  kMixed,
  kSingleWrite,
  kWideRead,
  kWalletTransfer,
  kBank,
  kLateRead,
  kRowMove,
  kComputedWrite
};

// Most seeds omit some choices and emphasize others, which reaches states that a uniform mix does not.
template <size_t Count>
std::array<int, Count> draw_weights(std::array<int, Count> weights, Random& random) {
  constexpr std::array kFactors = {0, 1, 1, 1, 4};
  const size_t kept_index = random.draw_weighted_index(weights);
  for (size_t index = 0; index < Count; ++index) {
    if (index != kept_index) weights[index] *= random.draw_element(kFactors);
  }
  return weights;
}

void set_min(Operation& add, int64_t min) {
  add.has_min = true;
  add.min = min;
}

void set_max(Operation& add, int64_t unit_count) {
  add.has_max = true;
  add.max = (unit_count + 1) * kUnit - 1;
}

// Returns the nodes of the remainder of the integer that the get `index` returned, divided by `divisor`. An
// absent key counts as 0.
decltype(Expression::nodes) make_remainder(int64_t index, int64_t divisor) {
  using enum NodeKind;
  return {{kExists, index},     {kValue, index},   {kValue, index},      {kConstant, 1},
          {kConstant, divisor}, {kMultiplyDivide}, {kConstant, divisor}, {kConstant, 1},
          {kMultiplyDivide},    {kSubtract},       {kConstant, 0},       {kSelect}};
}

}  // namespace

Generator::Generator(const Topology& topology, const WorkloadOptions& options)
    : random_(options.seed),
      partitions_(topology, options.run_name, random_),
      run_name_(options.run_name),
      accesses_stamped_rows_(options.seed % 3 == 0) {
  kind_weights_ = draw_weights<PartitionPool::kKindCount>({6, 3, 1, 4, 5, 2}, random_);
  shape_weights_ = draw_weights<kShapeCount>({20, 4, 6, 8, 4, 1, 6, 6}, random_);
  shape_weights_[static_cast<size_t>(Shape::kMixed)] += 4;
  probe_percent_ = random_.draw_element(std::array{10, 30, 60});
  max_width_ = random_.draw_integer(2, 5);
  partitions_.initialize_partitions(options.active_partition_count);
  for (int account = 0; account < kBankAccountCount; ++account) {
    bank_accounts_.push_back(partitions_.make_partition_name(fmt::format("{}{}", account, kBankSuffix)));
  }
}

Transaction Generator::generate_transaction() {
  operations_.clear();
  operation_bytes_.clear();
  if (random_.draw_chance(probe_percent_) && add_probe()) return {.operations = operations_};
  if (!add_stamped_row_access()) add_shape();
  Transaction transaction{.operations = operations_};
  transaction.intends_to_write = random_.draw_chance(1);
  if (std::ranges::any_of(operations_, &Operation::is_write)) {
    transaction.request_id =
        operation_bytes_.emplace_back(fmt::format("{}{}", run_name_, next_request_number_++));
  }
  return transaction;
}

void Generator::add_shape() {
  switch (static_cast<Shape>(random_.draw_weighted_index(shape_weights_))) {
    case Shape::kMixed:
      for (int count = random_.draw_integer(1, max_width_); count > 0; --count) add_access(draw_partition());
      break;
    case Shape::kSingleWrite:
      add_write(draw_partition());
      break;
    case Shape::kWideRead:
      // With single writes, this is the causal reverse test.
      for (int count = random_.draw_integer(1, max_width_ + 1); count > 0; --count)
        add_read(draw_partition());
      break;
    case Shape::kWalletTransfer:
      add_wallet_transfer();
      break;
    case Shape::kBank:
      random_.draw_chance(10) ? add_bank_audit() : add_bank_transfer();
      break;
    case Shape::kLateRead:
      add_late_read();
      break;
    case Shape::kRowMove:
      add_row_move();
      break;
    case Shape::kComputedWrite:
      add_computed_write();
      break;
  }
}

std::optional<Transaction> Generator::generate_final_read() {
  constexpr size_t kPartitionsPerRead = 4;
  operations_.clear();
  if (!std::exchange(is_final_audit_generated_, true)) add_bank_audit();
  const auto& used_partitions = partitions_.get_used_partitions();
  while (operations_.size() < kPartitionsPerRead && final_read_count_ < used_partitions.size()) {
    add_full_scan(used_partitions[final_read_count_++].name);
  }
  if (operations_.empty()) return std::nullopt;
  return Transaction{.operations = operations_};
}

void Generator::observe_commit(const Transaction& transaction, const Verdict& verdict) {
  observe_stamped_rows(transaction, verdict.stamp);
  for (const Operation& operation : transaction.operations) {
    if (operation.amount <= 0) continue;
    const Partition* partition = partitions_.find_active_partition(operation.partition);
    if (partition != nullptr && partition->kind == Kind::kWallet) last_credited_wallet_ = partition->name;
  }
  // The check reports malformed results, so they are only skipped here.
  std::vector<OperationResult> results;
  std::vector<Entry> entries;
  if (!decode_results(verdict.results, results)) return;
  for (const OperationResult& result : results) {
    if (result.operation_index >= transaction.operations.size() || !decode_entries(result.entries, entries))
      return;
    const Operation& read = transaction.operations[result.operation_index];
    if (Partition* partition = partitions_.find_active_partition(read.partition)) {
      partition->last_read = read;
      partition->last_entries = result.entries;
    }
  }
}

void Generator::observe_stamped_rows(const Transaction& transaction, const Stamp& stamp) {
  // A provisional answer has no stamp.
  if (!accesses_stamped_rows_ || stamp == Stamp{}) return;
  for (size_t index = 0; index < transaction.operations.size(); ++index) {
    const Operation& put = transaction.operations[index];
    if (put.kind != OperationKind::kStampedPut) continue;
    last_stamped_row_ = StampedRow{put.partition, std::string(put.item)};
    append_stamp_suffix(last_stamped_row_->item, stamp, static_cast<uint16_t>(index));
  }
}

void Generator::observe_provisional_commit(const Transaction& transaction) {
  if (transaction.operations.size() < 2) return;
  const auto deletion = std::ranges::find(transaction.operations, OperationKind::kDelete, &Operation::kind);
  const Operation& write =
      deletion != transaction.operations.end() ? *deletion : random_.draw_element(transaction.operations);
  if (write.is_write()) probed_write_ = write;
}

Generator::Partition& Generator::draw_partition() {
  return partitions_.draw_partition(static_cast<Kind>(random_.draw_weighted_index(kind_weights_)));
}

Operation& Generator::add_operation(OperationKind kind, std::string_view partition, std::string_view item) {
  return operations_.emplace_back(Operation{kind, partition, item});
}

Operation& Generator::add_bytes_write(OperationKind kind, Partition& partition, std::string_view item) {
  Operation& write = add_operation(kind, partition.name, item);
  write.value = Value::make_bytes(make_tagged_bytes(partition.next_tag++));
  return write;
}

Operation& Generator::add_delta(Partition& partition, int unit_count) {
  Operation& add = add_operation(OperationKind::kAdd, partition.name, kValueItem);
  add.amount = make_tagged_integer(unit_count, partition.next_tag++);
  return add;
}

void Generator::add_full_scan(std::string_view partition) {
  add_operation(OperationKind::kScan, partition, "").limit = kFullScanLimit;
}

void Generator::add_random_scan(const Partition& partition) {
  add_full_scan(partition.name);
  Operation& scan = operations_.back();
  const auto& bounds = partition.kind == Kind::kTable ? kTableItems : kLedgerBounds;
  if (random_.draw_chance(30)) scan.item = random_.draw_element(bounds);
  if (random_.draw_chance(30)) scan.end_item = std::max(scan.item, random_.draw_element(bounds));
  if (random_.draw_chance(40)) scan.limit = random_.draw_integer(0, 3);
  scan.is_reverse = random_.draw_chance(50);
}

void Generator::add_read(const Partition& partition) {
  if (partition.kind == Kind::kLedger || (partition.kind == Kind::kTable && random_.draw_chance(80))) {
    add_random_scan(partition);
  } else if (partition.kind == Kind::kTable) {
    add_operation(OperationKind::kGet, partition.name, random_.draw_element(kTableItems));
  } else if (random_.draw_chance(15)) {
    add_full_scan(partition.name);
  } else {
    add_operation(OperationKind::kGet, partition.name,
                  partition.kind == Kind::kList ? random_.draw_element(kListItems) : kValueItem);
  }
}

// Checks that the latest read still holds, as an interactive transaction does.
void Generator::add_validation(const Partition& partition) {
  if (!partition.last_read) return add_read(partition);
  const std::string_view entries = operation_bytes_.emplace_back(partition.last_entries);
  Operation& check = operations_.emplace_back(*partition.last_read);
  if (check.is_range()) {
    check.kind = OperationKind::kCheckRange;
    check.expected_entries = entries;
    return;
  }
  Entry entry;
  const bool is_present = decode(entries, entry) && entry.value.is_present();
  check.kind = is_present ? OperationKind::kCheckEquals : OperationKind::kCheckAbsent;
  check.value = entry.value;
}

void Generator::add_write(Partition& partition) {
  switch (partition.kind) {
    case Kind::kList:
      add_bytes_write(OperationKind::kAppend, partition, random_.draw_element(kListItems));
      return;
    case Kind::kWallet:
      if (random_.draw_chance(45)) return set_min(add_delta(partition, -random_.draw_integer(1, 2)), 0);
      add_delta(partition, random_.draw_integer(1, 2));
      if (random_.draw_chance(25)) set_max(operations_.back(), 3);
      return;
    case Kind::kOverflow: {
      const int unit_count = partition.next_tag == 0 ? INT16_MAX - 1 : random_.draw_integer(-1, 2);
      add_delta(partition, partition.is_variant ? -unit_count : unit_count);
      return;
    }
    case Kind::kRegister:
      return add_register_operation(partition);
    case Kind::kTable:
      return add_row_write(partition, random_.draw_chance(45));
    case Kind::kLedger:
      add_bytes_write(OperationKind::kStampedPut, partition, random_.draw_element(kLedgerPrefixes));
      return;
  }
}

// A delete of an absent row changes nothing that a read could see, so most deletes choose a row that was put.
void Generator::add_row_write(Partition& table, bool is_delete) {
  std::string_view item = random_.draw_element(kTableItems);
  if (!is_delete) {
    table.put_items.push_back(add_bytes_write(OperationKind::kPut, table, item).item);
    return;
  }
  if (!table.put_items.empty() && random_.draw_chance(85)) item = table.put_items.front();
  std::erase(table.put_items, item);
  add_operation(OperationKind::kDelete, table.name, item);
}

void Generator::add_register_operation(Partition& partition) {
  const int choice = random_.draw_integer(0, 99);
  if (partition.is_variant && choice < 20) {
    add_bytes_write(choice < 10 ? OperationKind::kPut : OperationKind::kAppend, partition, kValueItem);
  } else if (choice < 55) {
    Operation& add = add_delta(partition, random_.draw_integer(-1, 2));
    add.must_exist = random_.draw_chance(25);
    if (random_.draw_chance(25)) set_min(add, 0);
    if (random_.draw_chance(15)) set_max(add, 3);
  } else if (choice < 78) {
    add_operation(OperationKind::kPut, partition.name, kValueItem).value =
        Value::make_integer(make_tagged_integer(random_.draw_integer(0, 2), partition.next_tag++));
  } else if (choice < 92) {
    add_operation(OperationKind::kDelete, partition.name, kValueItem);
  } else {
    add_operation(choice < 97 ? OperationKind::kCheckExists : OperationKind::kCheckAbsent, partition.name,
                  kValueItem);
  }
}

void Generator::add_access(Partition& partition) {
  const int operation_count =
      random_.draw_chance(70) ? 1 : random_.draw_integer(2, PartitionPool::kMaxTagsPerAccess);
  for (int index = 0; index < operation_count; ++index) {
    const int choice = random_.draw_integer(0, 99);
    if (choice < 6 && index == 0) {
      add_validation(partition);
    } else if (choice < 40) {
      add_read(partition);
    } else {
      add_write(partition);
    }
  }
}

// Writes a number of units that changes with any write to a wallet, which may be another partition. The check
// computes the write from the returned get. A rejection returns no get, so the write is the last operation,
// and cannot fail.
void Generator::add_computed_write() {
  const auto get_index = static_cast<int64_t>(operations_.size());
  Partition& wallet = partitions_.draw_partition(Kind::kWallet);
  add_operation(OperationKind::kGet, wallet.name, kValueItem);
  if (random_.draw_chance(40)) add_write(wallet);
  Partition& target = partitions_.draw_partition(random_.draw_chance(50) ? Kind::kWallet : Kind::kTable);
  const bool is_add = target.kind == Kind::kWallet;
  Expression units{is_add ? ExpressionRole::kAmount : ExpressionRole::kValue,
                   make_remainder(get_index, is_add ? 3 : 1021)};
  units.nodes.insert(units.nodes.end(), {{NodeKind::kConstant, kUnit},
                                         {NodeKind::kConstant, 1},
                                         {NodeKind::kMultiplyDivide},
                                         {NodeKind::kConstant, make_tagged_integer(0, target.next_tag++)},
                                         {NodeKind::kAdd}});
  std::string& expressions = operation_bytes_.emplace_back();
  if (random_.draw_chance(40))
    append_encoded(expressions, Expression{ExpressionRole::kGuard, make_remainder(get_index, 5)});
  append_encoded(expressions, units);
  add_operation(is_add ? OperationKind::kAdd : OperationKind::kPut, target.name,
                is_add ? kValueItem : random_.draw_element(kTableItems))
      .expressions = expressions;
}

// The payer is often the wallet whose credit was answered last, so the payment relies on unconfirmed money.
void Generator::add_wallet_transfer() {
  const std::span<const Partition> wallets = partitions_.get_active_partitions(Kind::kWallet);
  const size_t credited_index =
      std::ranges::find(wallets, last_credited_wallet_, &Partition::name) - wallets.begin();
  const bool is_forwarded =
      !last_credited_wallet_.empty() && credited_index < wallets.size() && random_.draw_chance(60);
  const int unit_count = random_.draw_chance(80) ? 1 : 2;
  if (is_forwarded || random_.draw_chance(50)) {
    Partition& payer = is_forwarded ? partitions_.acquire_partition(Kind::kWallet, credited_index)
                                    : partitions_.draw_partition(Kind::kWallet);
    set_min(add_delta(payer, -unit_count), 0);
    last_credited_wallet_ = {};
  } else {
    // A deposit also writes elsewhere, so that another shard can roll it back.
    add_write(partitions_.draw_partition(Kind::kLedger));
  }
  const size_t credit_index = operations_.size();
  add_delta(partitions_.draw_partition(Kind::kWallet), unit_count);
  if (random_.draw_chance(30)) std::swap(operations_.front(), operations_[credit_index]);
  if (random_.draw_chance(20)) add_write(partitions_.draw_partition(Kind::kLedger));
}

// Account 0 is a merchant that receives half of the transfers.
void Generator::add_bank_transfer() {
  const size_t payee = random_.draw_chance(40) ? 0 : random_.draw_index(kBankAccountCount);
  const size_t payer = (payee + 1 + random_.draw_index(kBankAccountCount - 1)) % kBankAccountCount;
  const int amount = random_.draw_integer(1, payer == 0 ? 400 : 100);
  Operation& debit = add_operation(OperationKind::kAdd, bank_accounts_[payer], kBankItem);
  debit.amount = -amount;
  set_min(debit, kMinBankBalance);
  add_operation(OperationKind::kAdd, bank_accounts_[payee], kBankItem).amount = amount;
  if (random_.draw_chance(30)) add_access(draw_partition());
  std::swap(operations_[0], operations_[random_.draw_index(2)]);
}

void Generator::add_bank_audit() {
  const size_t first = random_.draw_index(kBankAccountCount);
  for (size_t offset = 0; offset < kBankAccountCount; ++offset) {
    add_operation(OperationKind::kGet, bank_accounts_[(first + offset) % kBankAccountCount], kBankItem);
  }
}

void Generator::add_row_move() {
  Partition& source = partitions_.draw_partition(Kind::kTable);
  add_row_write(source, !source.put_items.empty());
  add_row_write(partitions_.draw_partition(Kind::kTable), false);
  if (random_.draw_chance(50)) std::swap(operations_[0], operations_[1]);
}

// Reads nothing but one key of an unconfirmed transaction. Any other access could supply, by chance, a
// dependency that this read fails to take.
bool Generator::add_probe() {
  const std::optional<Operation> write = std::exchange(probed_write_, std::nullopt);
  Partition* partition = write ? partitions_.find_active_partition(write->partition) : nullptr;
  if (partition == nullptr || partition->remaining_access_count == 0) return false;
  --partition->remaining_access_count;
  if (write->kind != OperationKind::kStampedPut && random_.draw_chance(50)) {
    add_operation(OperationKind::kGet, partition->name, write->item);
    return true;
  }
  add_full_scan(partition->name);
  operations_.back().item = write->item;
  operations_.back().end_item = operation_bytes_.emplace_back(fmt::format("{}!", write->item));
  return true;
}

// Names the row that was confirmed last by its exact item, while its leader still has it in memory.
bool Generator::add_stamped_row_access() {
  const std::optional<StampedRow> row = std::exchange(last_stamped_row_, std::nullopt);
  Partition* partition = row ? partitions_.find_active_partition(row->partition) : nullptr;
  if (partition == nullptr || partition->remaining_access_count == 0) return false;
  --partition->remaining_access_count;
  const std::string_view item = operation_bytes_.emplace_back(row->item);
  if (random_.draw_chance(50)) {
    add_operation(OperationKind::kGet, partition->name, item);
  } else {
    add_bytes_write(random_.draw_chance(50) ? OperationKind::kPut : OperationKind::kAppend, *partition, item);
  }
  if (random_.draw_chance(30)) add_write(partitions_.draw_partition(Kind::kList));
  return true;
}

// Reads old data, which has passed through checkpoints, snapshots and restarts.
void Generator::add_late_read() {
  auto& used_partitions = partitions_.get_used_partitions();
  if (used_partitions.empty()) return add_bank_audit();
  PartitionPool::UsedPartition& partition = used_partitions[random_.draw_index(used_partitions.size())];
  if (partition.late_read_count == kMaxLateReadCount) return add_read(draw_partition());
  ++partition.late_read_count;
  add_full_scan(partition.name);
}

}  // namespace tideline::checker
