// leash.Desk: what `leash desk` does, for those who have a console of their own.
#pragma once

#include <pybind11/pybind11.h>

namespace leash::python {

void bind_desk(pybind11::module_& module);

}  // namespace leash::python
