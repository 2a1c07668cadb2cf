// Lets tests compare whole answers, although their tokens differ between runs.
#pragma once

#include <gtest/gtest.h>

#include "model/token.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {

// Checks that `answer` has a token exactly if its outcome promises one, and returns it without the token.
inline v1::Answer strip_token(v1::Answer answer) {
  const v1::Outcome outcome = answer.outcome();
  const bool has_token = !answer.provisional() &&
                         (outcome == v1::COMMITTED || outcome == v1::REJECTED || outcome == v1::NOT_FOUND ||
                          outcome == v1::ID_CONFLICT || outcome == v1::SNAPSHOT);
  EXPECT_EQ(answer.token().size(), has_token ? sizeof(Token) : 0) << v1::Outcome_Name(outcome);
  answer.clear_token();
  return answer;
}

}  // namespace tideline
