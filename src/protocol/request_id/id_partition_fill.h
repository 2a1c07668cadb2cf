// A send that finds its id outside its id_partition copies the outcome into that partition, if it has no row.
// Otherwise a later send that shares only the id_partition would execute.
//
// The invariant: a duplicate or conflict is reported only by an attempt that has read or written a row in the
// id_partition, and depends on that row. So a lost fill needs no recovery: the next attempt or send repeats
// it.
#pragma once

#include <string>

#include "protocol/retention/expiry_check.h"

namespace tideline {

// Returns the encoded row for the empty id_partition of a send with `scope`. `answer` is the send's verdict
// from make_finding_verdict. `future_time` is as in RequestRowHeader. The row omits results that have expired
// by `expiry`: this shard may have purged them from its files, while the shard of the original row still
// returns them.
std::string encode_fill_row(StoredScope scope, const Verdict& answer, uint64_t future_time,
                            const ExpiryCheck& expiry);

}  // namespace tideline
