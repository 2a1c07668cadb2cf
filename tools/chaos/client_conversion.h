// Conversions between the checker's model types and those of the client library.
#pragma once

#include <string>

#include "model/answer.h"
#include "model/transaction.h"
#include "tideline/result.h"
#include "tideline/transaction.h"

namespace tideline::chaos {

// `transaction` must not be a look-up.
client::Transaction convert_transaction(const Transaction& transaction);

// Returns what one call of the library proves about its transaction, as if the call had been a single send.
// The answer points into `result_bytes`.
Answer convert_result(const client::Result& result, std::string& result_bytes);

}  // namespace tideline::chaos
