// openpi's messages: msgpack maps, with NumPy arrays as maps of their own.
#pragma once

#include <string>
#include <string_view>

#include "models/tensor.h"

namespace leash::models::openpi {

// Strings travel as plain str or bytes, in lists by their shape, less a last dimension of 1.
std::string pack(const Tensors& tensors);

// Takes arrays of a supported type, strings, numbers, and lists of either, also from nested maps.
// Any other value but nil gives an empty kBlob, so that it is not taken for absent.
// A message that is one bare array gives a tensor named `bare_name`.
Result<Tensors> unpack(std::string_view message, std::string_view bare_name = "");

}  // namespace leash::models::openpi
