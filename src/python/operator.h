// leash.Operator and leash.OrderError.
#pragma once

#include <pybind11/pybind11.h>

namespace leash::python {

void bind_operator(pybind11::module_& module);

}  // namespace leash::python
