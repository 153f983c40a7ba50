#include "schema.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

namespace leash::fuzz {
namespace {

using Schema = std::map<std::string, std::vector<Field>>;

enum WireType : std::uint8_t { kVarint = 0, kEightBytes = 1, kSized = 2, kFourBytes = 5 };

std::string varint(std::uint64_t value) {
  std::array<std::uint8_t, 10> bytes{};
  return {bytes.data(),
          google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(value, bytes.data())};
}

// It leaves each type as written, and each tag as a varint's.
void read_proto(const std::filesystem::path& path, Schema& schema) {
  std::stringstream words;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) words << line.substr(0, line.find("//")) << ' ';
  std::vector<std::string> scopes;  // An enum's is empty.
  std::array<std::string, 3> before;
  for (std::string word; words >> word; before = {before[1], before[2], word}) {
    if (before[2] == "package") {
      scopes = {word.substr(0, word.size() - 1).substr(word.find('.') + 1)};
    } else if (word.starts_with('{')) {
      scopes.push_back(before[1] == "enum" ? "" : scopes.back());
      if (before[1] == "message") schema[scopes.back() += "." + before[2]];
    } else if (before[2] == "=" && scopes.size() > 1 && !scopes.back().empty()) {
      schema[scopes.back()].push_back({varint(std::stoull(word) << 3), before[0]});
    }
    if (word.ends_with('}')) scopes.pop_back();
  }
}

void resolve(Field& field, std::string scope, const Schema& schema) {
  while (!schema.contains(scope + "." + field.type) && scope.find('.') != std::string::npos)
    scope.resize(scope.rfind('.'));
  WireType wire = kVarint;
  scope += "." + field.type;
  if (schema.contains(scope)) field.type = scope;
  if (field.type == scope || field.type == "bytes" || field.type == "string") wire = kSized;
  if (field.type == "float" || field.type.ends_with("fixed32")) wire = kFourBytes;
  if (field.type == "double" || field.type.ends_with("fixed64")) wire = kEightBytes;
  field.tag[0] = static_cast<char>(field.tag[0] | wire);
}

const Schema& schema() {
  static const Schema whole = [] {
    Schema read;
    for (const auto& file : std::filesystem::recursive_directory_iterator("src")) {
      if (file.path().extension() == ".proto") read_proto(file, read);
    }
    for (auto& [message, fields] : read) {
      for (Field& field : fields) resolve(field, message, read);
    }
    return read;
  }();
  return whole;
}

std::uint64_t some_number(Bytes& bytes) {
  const std::uint64_t kind = bytes.number() % 3;
  const std::uint64_t value = bytes.number();
  return kind == 0 ? value : kind == 1 ? 1ULL << value % 64 : ~0ULL >> value % 64;
}

}  // namespace

const Field& some_field(Bytes& bytes, const std::string& message) {
  const std::vector<Field>& fields = schema().at(message);
  return fields[bytes.number() % fields.size()];
}

std::string some_value(Bytes& bytes, const Field& field) {
  // With a number below them, these are 0, 1, -1, the greatest float, infinity and NaN.
  constexpr std::array<std::uint64_t, 6> kFloatTops{0, 0x3f80, 0xbf80, 0x7f7f, 0x7f80, 0xffff};
  const int wire = field.tag[0] & 7;
  if (wire == kVarint) return field.tag + varint(some_number(bytes));
  if (wire != kSized) {
    const std::size_t size = wire == kFourBytes ? 4 : 8;
    std::uint64_t bits = kFloatTops[bytes.number() % kFloatTops.size()] << (8 * size - 16);
    bits |= some_number(bytes);
    return field.tag + std::string(reinterpret_cast<const char*>(&bits), size);
  }
  std::string value;
  if (schema().contains(field.type)) {
    value = some_fields(bytes, field.type);
  } else if (const std::uint64_t size = bytes.number(); size < 224) {
    value = bytes.take(size % 16);
  } else {
    value.assign(4 * bytes.number(), '\xff');
  }
  return field.tag + varint(value.size()) + value;
}

std::string some_fields(Bytes& bytes, const std::string& message) {
  std::string fields;
  for (auto count = bytes.number() % 4; count > 0 && !schema().at(message).empty(); --count)
    fields += some_value(bytes, some_field(bytes, message));
  return fields;
}

}  // namespace leash::fuzz
