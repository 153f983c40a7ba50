#include "models/formats/openpi_format.h"

#include <boost/locale/encoding_utf.hpp>
#include <charconv>
#include <cmath>
#include <cstring>
#include <map>
#include <msgpack.hpp>
#include <optional>

#include "models/formats/npy.h"

namespace leash::models::openpi {
namespace {

constexpr std::size_t kMaxEntries = 65536;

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

void pack_strings(Packer& packer, Type type, std::span<const std::string> strings,
                  std::span<const std::size_t> shape) {
  if (shape.size() > 1 || (shape.size() == 1 && shape.front() != 1)) {
    packer.pack_array(shape.front());
    for (std::size_t i = 0; i < shape.front(); ++i) {
      const std::size_t each = strings.size() / shape.front();
      pack_strings(packer, type, strings.subspan(i * each, each), shape.subspan(1));
    }
  } else if (type == Type::kText) {
    packer.pack(strings.front());
  } else {
    pack_bin(packer, strings.front());
  }
}

// Most keys are bin, not str: their readers look them up as Python bytes.
void pack_array(Packer& packer, const Tensor& tensor, Arrays arrays) {
  if (arrays == Arrays::kNpy) {
    packer.pack_map(2).pack("__ndarray_class__").pack_true().pack("as_npy");
    pack_bin(packer, npy::pack(tensor));
    return;
  }
  const bool is_openpi = arrays == Arrays::kOpenpi;
  packer.pack_map(4);
  pack_bin(packer, is_openpi ? "__ndarray__" : "nd").pack_true();
  pack_bin(pack_bin(packer, "data"), tensor.numbers);
  pack_bin(packer, is_openpi ? "dtype" : "type").pack(info(tensor.type).numpy);
  pack_bin(packer, "shape").pack(tensor.shape);
}

// Each name is what is left of the tensor's own at this depth.
using Branch = std::vector<std::pair<std::string, const Tensor*>>;

void pack_branch(Packer& packer, const Branch& branch, Arrays arrays) {
  std::map<std::string, Branch> nested;
  Branch leaves;
  for (const auto& [name, tensor] : branch) {
    if (const std::size_t end = name.find(kNesting); end != std::string::npos) {
      nested[name.substr(0, end)].emplace_back(name.substr(end + 1), tensor);
    } else {
      leaves.emplace_back(name, tensor);
    }
  }
  packer.pack_map(leaves.size() + nested.size());
  for (const auto& [name, tensor] : leaves) {
    packer.pack(name);
    if (tensor->holds_strings()) {
      pack_strings(packer, tensor->type, tensor->strings, tensor->shape);
    } else {
      pack_array(packer, *tensor, arrays);
    }
  }
  for (const auto& [name, inner] : nested) pack_branch(packer.pack(name), inner, arrays);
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

// NumPy pads each string of an array with zeros, and keeps text in UTF-32.
std::optional<Tensor> read_strings(std::string_view dtype, Shape shape, std::string_view data) {
  const bool is_text = dtype.starts_with("<U");
  std::uint32_t letters = 0;
  if ((!is_text && !dtype.starts_with("|S")) ||
      std::from_chars(dtype.begin() + 2, dtype.end(), letters).ec != std::errc()) {
    return std::nullopt;
  }
  const std::size_t width = letters * (is_text ? sizeof(char32_t) : 1);
  if (width == 0 || data.size() % width != 0 || data.size() / width > kMaxEntries) {
    return std::nullopt;
  }
  Tensor tensor{.type = is_text ? Type::kText : Type::kBlob, .shape = std::move(shape)};
  for (; !data.empty(); data.remove_prefix(width)) {
    std::string& string = tensor.strings.emplace_back(data.substr(0, width));
    if (is_text) {
      std::u32string wide(letters, U'\0');
      std::memcpy(wide.data(), data.data(), width);
      string = boost::locale::conv::utf_to_utf<char>(wide);
    }
    string.erase(string.find_last_not_of('\0') + 1);
  }
  return tensor;
}

bool is_array(const Map& fields) {
  return fields.contains("__ndarray__") || fields.contains("__ndarray_class__") ||
         (fields.contains("nd") && fields.contains("type"));
}

std::optional<Tensor> read_array(Map fields) {
  if (!is_array(fields)) return std::nullopt;
  if (fields.contains("__ndarray_class__")) {
    Result<Tensor> tensor = npy::unpack(fields["as_npy"].as<std::string_view>());
    return tensor ? std::optional(std::move(*tensor)) : std::nullopt;
  }
  const bool is_openpi = fields.contains("__ndarray__");
  // msgpack-numpy describes objects and records by a list, and gives a lone number no shape.
  if (!is_openpi && fields["type"].type == msgpack::type::ARRAY) return std::nullopt;
  Shape shape = is_openpi || fields.contains("shape") ? fields["shape"].as<Shape>() : Shape();
  const auto dtype = fields[is_openpi ? "dtype" : "type"].as<std::string_view>();
  const Result<Type> type = type_named(&TypeInfo::numpy, dtype);
  if (type == Type::kText || type == Type::kBlob) return std::nullopt;
  if (!type) return read_strings(dtype, std::move(shape), fields["data"].as<std::string_view>());
  return Tensor{
      .type = *type, .shape = std::move(shape), .numbers = fields["data"].as<std::string>()};
}

std::optional<Tensor> read_value(const msgpack::object& value);

// Its elements must all be of one type and shape.
std::optional<Tensor> read_list(std::span<const msgpack::object> elements) {
  if (elements.empty()) return Tensor{.type = Type::kFloat64, .shape = {0}};
  std::optional<Tensor> list;
  for (const msgpack::object& element : elements) {
    std::optional<Tensor> next = read_value(element);
    if (!next || (list && (next->type != list->type || next->shape != list->shape))) {
      return std::nullopt;
    }
    if (!list) list = Tensor{.type = next->type, .shape = next->shape};
    list->numbers += next->numbers;
    std::ranges::move(next->strings, std::back_inserter(list->strings));
  }
  if (list) list->shape.insert(list->shape.begin(), elements.size());
  return list;
}

std::optional<Tensor> read_value(const msgpack::object& value) {
  const auto string = [&](Type type) {
    return Tensor{.type = type, .shape = {1}, .strings = {value.as<std::string>()}};
  };
  const auto number = [](double held) {
    Tensor tensor = number_tensor("", Type::kFloat64, {&held, 1});
    tensor.shape.clear();
    return tensor;
  };
  // A double would lose its last digits.
  const auto integer = [&](Type type, auto held) {
    constexpr double kExactUpTo = 0x1p53;
    if (std::abs(static_cast<double>(held)) < kExactUpTo) return number(static_cast<double>(held));
    return Tensor{.type = type, .numbers = {reinterpret_cast<const char*>(&held), sizeof held}};
  };
  switch (value.type) {
    case msgpack::type::MAP: {
      Map fields = entries_of(value);
      return fields.contains("__npgeneric__") ? read_value(fields["data"]) : read_array(fields);
    }
    case msgpack::type::ARRAY:
      return read_list({value.via.array.ptr, value.via.array.size});
    case msgpack::type::STR:
      return string(Type::kText);
    case msgpack::type::BIN:
      return string(Type::kBlob);
    case msgpack::type::BOOLEAN:
      return number(value.via.boolean ? 1 : 0);
    case msgpack::type::POSITIVE_INTEGER:
      return integer(Type::kUint64, value.via.u64);
    case msgpack::type::NEGATIVE_INTEGER:
      return integer(Type::kInt64, value.via.i64);
    case msgpack::type::FLOAT32:
    case msgpack::type::FLOAT64:
      return number(value.as<double>());
    default:
      return std::nullopt;
  }
}

Tensor read_uneven(const std::string& name, const msgpack::object& value) {
  constexpr std::size_t kMaxRows = 64;
  Tensor unreadable{.name = name, .type = Type::kBlob, .shape = {0}};
  if (value.type != msgpack::type::ARRAY || value.via.array.size > kMaxRows) return unreadable;
  Tensor list = unreadable;
  for (const msgpack::object& element : std::span(value.via.array.ptr, value.via.array.size)) {
    Tensor& row = list.uneven_rows.emplace_back(read_value(element).value_or(unreadable));
    row.name = name;
    row.is_absent = element.is_nil();
  }
  return list;
}

void read_branch(const Map& entries, const std::string& prefix, Tensors& tensors) {
  constexpr std::size_t kMaxNameBytes = 1024;
  for (const auto& [key, value] : entries) {
    if (prefix.size() + key.size() > kMaxNameBytes) continue;
    if (std::optional<Tensor> tensor = read_value(value)) {
      tensor->name = prefix + std::string(key);
      tensors.push_back(std::move(*tensor));
    } else if (value.type == msgpack::type::MAP && !is_array(entries_of(value))) {
      read_branch(entries_of(value), prefix + std::string(key) + kNesting, tensors);
    } else if (value.type != msgpack::type::NIL) {
      tensors.push_back(read_uneven(prefix + std::string(key), value));
    }
  }
}

}  // namespace

std::string pack(const Tensors& tensors) { return pack({}, "", tensors, Arrays::kOpenpi); }

std::string pack(const Tensors& outer, const std::string& prefix, const Tensors& inner,
                 Arrays arrays) {
  // Growing past a large image would copy it.
  std::size_t room = 8192;
  for (const Tensor& tensor : inner) room += tensor.numbers.size();
  Sink sink;
  sink.bytes.reserve(room);
  Packer packer(sink);
  Branch root;
  for (const Tensor& tensor : outer) root.emplace_back(tensor.name, &tensor);
  for (const Tensor& tensor : inner) root.emplace_back(prefix + tensor.name, &tensor);
  pack_branch(packer, root, arrays);
  return std::move(sink.bytes);
}

Result<Tensors> unpack(std::string_view message, std::string_view bare_name) try {
  // msgpack reserves memory for a container's claimed size before it reads the contents.
  constexpr std::size_t kMaxDepth = 32;
  const std::size_t size = message.size();
  const msgpack::unpack_limit limit(kMaxEntries, kMaxEntries, size, size, size, kMaxDepth);
  const msgpack::object_handle root =
      msgpack::unpack(message.data(), size, nullptr, nullptr, limit);
  Tensors tensors;
  if (std::optional<Tensor> bare = read_value(*root); bare && !bare_name.empty()) {
    bare->name = bare_name;
    tensors.push_back(std::move(*bare));
    return tensors;
  }
  const bool is_pair = root->type == msgpack::type::ARRAY && root->via.array.size == 2;
  for (const msgpack::object& map :
       std::span(is_pair ? root->via.array.ptr : &*root, is_pair ? 2 : 1)) {
    if (map.type != msgpack::type::MAP) return fail("the message is not a msgpack map");
    read_branch(entries_of(map), "", tensors);
  }
  return tensors;
} catch (const msgpack::unpack_error& error) {
  return fail("the message is not msgpack: {}", error.what());
} catch (const msgpack::type_error&) {
  return fail("an array in the message lacks a proper data, dtype or shape");
}

}  // namespace leash::models::openpi
