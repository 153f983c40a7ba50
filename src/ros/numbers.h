// DDS numbers each publisher's messages, but Cyclone does not pass the numbers on. It sets up each
// type of message through a function that a program may define in its place, and this one does.
#pragma once

#include <cstdint>

namespace leash::ros {

// False, once a topic has been opened, if Cyclone was built to call its own function regardless.
[[nodiscard]] bool messages_are_numbered();

// Of the message that this thread took last.
[[nodiscard]] std::uint64_t number_of_last_taken();

}  // namespace leash::ros
