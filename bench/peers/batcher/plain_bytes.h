// Both ends of a simulated link are one program, so a header travels as it lies in memory.
#pragma once

#include <cstring>
#include <string>
#include <string_view>

namespace leash::peers {

template <typename Header>
void put(const Header& header, std::string& bytes) {
  bytes.append(reinterpret_cast<const char*>(&header), sizeof header);
}

template <typename Header>
Header take(std::string_view& bytes) {
  Header header;
  std::memcpy(&header, bytes.data(), sizeof header);
  bytes.remove_prefix(sizeof header);
  return header;
}

}  // namespace leash::peers
