// Draws the fields of protobuf messages from the input. Most fields have numbers that changed bytes
// would seldom hit, so these come from the .proto files under src.
#pragma once

#include <string>

#include "target.h"

namespace leash::fuzz {

struct Field {
  std::string tag;   // As it is written.
  std::string type;  // Such as "sint32", or "wire.Kept.Site".
};

const Field& some_field(Bytes& bytes, const std::string& message);
// With its tag. Added to the end of a message, it replaces or joins the value that was there.
std::string some_value(Bytes& bytes, const Field& field);
// Up to three, and none once the input is spent.
std::string some_fields(Bytes& bytes, const std::string& message);

}  // namespace leash::fuzz
