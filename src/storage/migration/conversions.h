// The conversions of contents from data directory versions 2 to 4 to the current version. Their inputs are
// the frozen structures of legacy/, and they write through the current encoders.
//
// Each is a pure function, so all replicas of a shard convert its rows and epochs identically.
#pragma once

#include <optional>
#include <string>

#include "model/topology.h"
#include "ports/log.h"
#include "protocol/records/epoch_format.h"
#include "protocol/records/records.h"
#include "storage/migration/legacy/protocol_state.h"
#include "storage/migration/legacy/table_reader.h"

namespace tideline {

// Request ids: convert_requests.cc. Replicas have different checkpoints, so applying a converted record must
// write exactly the converted rows of the old record.

// Passes the rows that replace one row of the request tree to `emit`, in any order. Two old rows must not
// give one key different values. `key` is a stored key, and `value` an encoded Value. Returns false if the
// row is malformed.
[[nodiscard]] bool convert_request_row(std::string_view key, std::string_view value, legacy::RowVisitor emit);
// Converts a record of an epoch or an open record of a checkpoint. `record` starts with its kind. Returns
// none if it is malformed.
std::optional<std::string> convert_record(std::string_view record);

// Replication: convert_replication.cc.

// Returns the record that starts the first epoch. Old rows do not tell which operation wrote them.
RetentionRecord make_initial_retention();
// The caller sets the fields that describe the encoding of the body.
EpochHeader convert_epoch_header(const legacy::EpochHeader& header, const Topology& topology, ShardId shard);
// Returns the metadata of a Checkpoint, or none if an open record is malformed. Converted epochs are not
// packed, so it has no unpacking state.
std::optional<std::string> convert_checkpoint(const legacy::CheckpointMetadata& metadata,
                                              const Topology& topology, ShardId shard);
// `node_record` is none if both of its copies are lost. If the end of the log is lost or the local witness
// contradicts it, `vote_state` already has kDamaged or kRolledBack.
VoteState convert_vote_state(const legacy::VoteState& vote_state,
                             const std::optional<legacy::NodeRecordHeader>& node_record);
// Returns none if `record` is malformed.
std::optional<std::string> convert_node_record(std::string_view record, const Topology& topology);

}  // namespace tideline
