#include "models/openpi_format.h"

#include <map>
#include <msgpack.hpp>
#include <optional>

namespace leash::models::openpi {
namespace {

struct Sink {
  std::string bytes;
  void write(const char* data, std::size_t size) { bytes.append(data, size); }
};
using Packer = msgpack::packer<Sink>;
using Map = std::map<std::string_view, msgpack::object>;

Packer& pack_bin(Packer& packer, std::string_view bytes) {
  const auto size = static_cast<std::uint32_t>(bytes.size());
  return packer.pack_bin(size).pack_bin_body(bytes.data(), size);
}

void pack_strings(Packer& packer, const Tensor& tensor) {
  if (tensor.strings.size() != 1) packer.pack_array(tensor.strings.size());
  for (const std::string& string : tensor.strings) {
    if (tensor.type == Type::kText) {
      packer.pack(string);
    } else {
      pack_bin(packer, string);
    }
  }
}

// The keys are bin, not str: openpi looks them up as Python bytes.
void pack_array(Packer& packer, const Tensor& tensor) {
  packer.pack_map(4);
  pack_bin(packer, "__ndarray__").pack_true();
  pack_bin(pack_bin(packer, "data"), tensor.numbers);
  pack_bin(packer, "dtype").pack(info(tensor.type).numpy);
  pack_bin(packer, "shape").pack(tensor.shape);
}

Map entries_of(const msgpack::object& map) {
  Map entries;
  for (const auto& [key, value] : std::span(map.via.map.ptr, map.via.map.size)) {
    if (key.type == msgpack::type::STR || key.type == msgpack::type::BIN) {
      entries[key.as<std::string_view>()] = value;
    }
  }
  return entries;
}

std::optional<Tensor> read_array(Map fields) {
  if (!fields.contains("__ndarray__")) return std::nullopt;
  const Result<Type> type = type_named(&TypeInfo::numpy, fields["dtype"].as<std::string_view>());
  if (!type) return std::nullopt;
  return Tensor{.type = *type,
                .shape = fields["shape"].as<Shape>(),
                .numbers = fields["data"].as<std::string>()};
}

std::optional<Tensor> read_value(const msgpack::object& value) {
  const auto one = [](Type type, std::string string) {
    return Tensor{.type = type, .shape = {1}, .strings = {std::move(string)}};
  };
  switch (value.type) {
    case msgpack::type::MAP: {
      Map fields = entries_of(value);
      return fields.contains("__npgeneric__") ? read_value(fields["data"]) : read_array(fields);
    }
    case msgpack::type::STR:
      return one(Type::kText, value.as<std::string>());
    case msgpack::type::BIN:
      return one(Type::kBlob, value.as<std::string>());
    case msgpack::type::POSITIVE_INTEGER:
      return one(Type::kText, std::to_string(value.via.u64));
    case msgpack::type::FLOAT32:
    case msgpack::type::FLOAT64:
      return one(Type::kText, fmt::format("{}", value.via.f64));
    default:
      return std::nullopt;
  }
}

}  // namespace

std::string pack(const Tensors& tensors) {
  // Growing past a large image would copy it.
  std::size_t room = 8192;
  for (const Tensor& tensor : tensors) room += tensor.numbers.size();
  Sink sink;
  sink.bytes.reserve(room);
  Packer packer(sink);
  packer.pack_map(tensors.size());
  for (const Tensor& tensor : tensors) {
    packer.pack(tensor.name);
    (tensor.holds_strings() ? pack_strings : pack_array)(packer, tensor);
  }
  return std::move(sink.bytes);
}

Result<Tensors> unpack(std::string_view message) try {
  // msgpack reserves memory for a container's claimed size before it reads the contents.
  constexpr std::size_t kMaxEntries = 65536;
  constexpr std::size_t kMaxDepth = 32;
  const std::size_t size = message.size();
  const msgpack::unpack_limit limit(kMaxEntries, kMaxEntries, size, size, size, kMaxDepth);
  const msgpack::object_handle root =
      msgpack::unpack(message.data(), size, nullptr, nullptr, limit);
  if (root->type != msgpack::type::MAP) return fail("the message is not a msgpack map");
  Tensors tensors;
  for (const auto& [name, value] : entries_of(*root)) {
    if (std::optional<Tensor> tensor = read_value(value)) {
      tensor->name = name;
      tensors.push_back(std::move(*tensor));
    }
  }
  return tensors;
} catch (const msgpack::unpack_error& error) {
  return fail("the message is not msgpack: {}", error.what());
} catch (const msgpack::type_error&) {
  return fail("an array in the message lacks a proper data, dtype or shape");
}

}  // namespace leash::models::openpi
