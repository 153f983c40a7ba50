// Reads an array, such as numpy's, as a picture.
#pragma once

#include <pybind11/pybind11.h>

#include <string>

#include "leash/pixels.h"

namespace leash::python {

// They point into the array, or into `spare` if its strides had to be undone. Raises ValueError,
// saying what to mend, if the array's type or shape is not the format's.
Pixels pixels_of(const pybind11::buffer_info& array, const std::string& format, std::string& spare);

}  // namespace leash::python
