// NumPy's file for one array, in version 1.0 of that format.
#pragma once

#include <string>
#include <string_view>

#include "models/tensor.h"

namespace leash::models::npy {

// The tensor must hold numbers.
std::string pack(const Tensor& tensor);

// Takes numbers in either order of elements, and gives them row-major.
Result<Tensor> unpack(std::string_view file);

}  // namespace leash::models::npy
