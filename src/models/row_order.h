// Whether a model answers a batch's rows in the order in which it was given them.
#pragma once

#include <cstdint>
#include <string>

#include "models/caller.h"

namespace leash::models {

struct RowOrder {
  enum Verdict : std::uint8_t {
    kProved,
    kUnknown,  // The model's answers are too alike, or too random, to tell.
    kWrong,
    kDeclined,  // It gave no answer for each row of the batch.
  };
  Verdict verdict = kUnknown;
  std::string account;
};

// Puts `rows` different samples to the model, each alone and then all in one call.
Result<RowOrder> test_row_order(Caller& caller, std::size_t rows);

}  // namespace leash::models
