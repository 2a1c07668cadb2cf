// Asks the cluster, before the first write, whether it would refuse a row. A refused row would leave a
// partial import that a corrected file cannot resume. The probes change no key.
#pragma once

#include <array>
#include <map>

#include "import/input_file.h"
#include "tideline/client.h"

namespace tideline {

// The cluster would reject a row with RejectReason::kReservedItem.
struct ReservedItemError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class ClusterCheck {
 public:
  // Notes what the probes must cover.
  void add_row(const InputRow& row);
  // Throws std::runtime_error or ReservedItemError, with the line of a row that the cluster would refuse.
  // Returns the result of a probe that has reached no node.
  std::optional<client::Result> probe_cluster(const InputFile& file, bool overwrites,
                                              const client::ClientOptions& options) const;

 private:
  // A row whose item ends like a stamp.
  struct StampedRow {
    std::string partition;
    std::string item;
    uint64_t line_number = 0;
  };
  // The oldest one for each item without its stamp.
  using StampedRows = std::map<std::string, StampedRow, std::less<>>;

  void check_stamped_rows(bool is_history, const InputFile& file, client::Client& client) const;

  std::array<bool, 256> is_first_byte_{};
  StampedRows history_rows_;
  StampedRows unmarked_rows_;
};

}  // namespace tideline
