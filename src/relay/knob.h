#pragma once
#include <cstdlib>
#define KNOB(name, value) ([] { static const double v = getenv(#name) ? atof(getenv(#name)) : (value); return v; }())
#define KNOB_MS(name, value) (::leash::Duration(static_cast<long>(KNOB(name, value) * 1000)))
