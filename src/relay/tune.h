#pragma once
#include <cstdlib>
#include <string>
inline double tune(const char* name, double value) {
  const char* set = std::getenv((std::string("LK_") + name).c_str());
  return set != nullptr ? std::atof(set) : value;
}
