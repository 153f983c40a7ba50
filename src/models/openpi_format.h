// openpi's messages: msgpack maps, with NumPy arrays as maps of their own.
#pragma once

#include <string>
#include <string_view>

#include "models/tensor.h"

namespace leash::models::openpi {

// A tensor of one string travels as a plain str or bytes, and one of several as a list.
std::string pack(const Tensors& tensors);

// Leaves out every entry that is neither an array of a supported type, a string nor an integer.
// An integer becomes its digits, because versions are often numbers.
Result<Tensors> unpack(std::string_view message);

}  // namespace leash::models::openpi
