// openpi's messages: msgpack maps, with NumPy arrays as maps of their own. GR00T's differ only in
// those maps.
#pragma once

#include <string>
#include <string_view>

#include "models/tensor.h"

namespace leash::models::openpi {

// Strings travel as plain str or bytes, in lists by their shape, less a last dimension of 1.
std::string pack(const Tensors& tensors);

enum class Arrays : std::uint8_t { kOpenpi, kMsgpackNumpy, kNpy };
// Both sets in one message, with `prefix` before each name of the second.
std::string pack(const Tensors& outer, const std::string& prefix, const Tensors& inner,
                 Arrays arrays);

// Takes arrays of a supported type, strings, numbers, and lists of either, also from nested maps.
// Any other value but nil gives an empty kBlob, so that it is not taken for absent.
// If that value is a short list, its elements are read one by one too, as the rows of a batch.
// A message that is one bare array gives a tensor named `bare_name`. A list of two maps gives
// the tensors of both.
Result<Tensors> unpack(std::string_view message, std::string_view bare_name = "");

}  // namespace leash::models::openpi
