#include "models/tensor.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/algorithm/string/split.hpp>
#include <cmath>
#include <cstring>

namespace leash::models {
namespace {

static_assert(std::endian::native == std::endian::little, "Tensors are copied as they lie");

constexpr std::array kTypes{
    TypeInfo{Type::kUint16, 2, "UINT16", "<u2"}, TypeInfo{Type::kUint32, 4, "UINT32", "<u4"},
    TypeInfo{Type::kUint64, 8, "UINT64", "<u8"}, TypeInfo{Type::kInt8, 1, "INT8", "|i1"},
    TypeInfo{Type::kInt16, 2, "INT16", "<i2"},   TypeInfo{Type::kBool, 1, "BOOL", "|b1"},
    TypeInfo{Type::kInt32, 4, "INT32", "<i4"},   TypeInfo{Type::kInt64, 8, "INT64", "<i8"},
    TypeInfo{Type::kUint8, 1, "UINT8", "|u1"},   TypeInfo{Type::kFloat16, 2, "FP16", "<f2"},
    TypeInfo{Type::kFloat32, 4, "FP32", "<f4"},  TypeInfo{Type::kFloat64, 8, "FP64", "<f8"},
    TypeInfo{Type::kBlob, 0, "BYTES", "bytes"},  TypeInfo{Type::kText, 0, "BYTES", "str"},
};

float from_half(std::uint16_t bits) {
  const int exponent = (bits >> 10) & 0x1f;
  const auto fraction = static_cast<float>(bits & 0x3ff);
  float size = std::ldexp(exponent == 0 ? fraction : fraction + 1024, std::max(exponent, 1) - 25);
  if (exponent == 0x1f) size = fraction == 0 ? INFINITY : NAN;
  return (bits >> 15) != 0 ? -size : size;
}

// Calls use(Element{}) with the C++ type that a number is stored as.
template <typename Use>
auto with_element(Type type, Use use) {
  switch (type) {
    case Type::kUint32:
      return use(std::uint32_t{});
    case Type::kUint64:
      return use(std::uint64_t{});
    case Type::kInt8:
      return use(std::int8_t{});
    case Type::kInt16:
      return use(std::int16_t{});
    case Type::kInt32:
      return use(std::int32_t{});
    case Type::kInt64:
      return use(std::int64_t{});
    case Type::kUint16:
    case Type::kFloat16:
      return use(std::uint16_t{});
    case Type::kFloat32:
      return use(float{});
    case Type::kFloat64:
      return use(double{});
    default:
      return use(std::uint8_t{});
  }
}

Result<> fills_its_shape(const Tensor& tensor) {
  std::size_t wanted = tensor.holds_strings() ? 1 : info(tensor.type).bytes;
  bool overflows = false;
  for (const std::size_t size : tensor.shape) {
    overflows = __builtin_mul_overflow(wanted, size, &wanted) || overflows;
  }
  const std::size_t held = tensor.numbers.size() + tensor.strings.size();
  if (!overflows && wanted == held) return {};
  return fail("{} came with {} {}", describe(tensor), held,
              tensor.holds_strings() ? "strings" : "bytes of data");
}

}  // namespace

const TypeInfo& info(Type type) { return *std::ranges::find(kTypes, type, &TypeInfo::type); }

Result<Type> type_named(std::string_view TypeInfo::*protocol, std::string_view name) {
  const auto* found = std::ranges::find(kTypes, name, protocol);
  if (found == kTypes.end()) return fail("the type {:?} is not supported", name);
  return found->type;
}

Tensor float_tensor(std::string name, Shape shape, std::span<const float> values) {
  return {.name = std::move(name),
          .type = Type::kFloat32,
          .shape = std::move(shape),
          .numbers = {reinterpret_cast<const char*>(values.data()), values.size_bytes()}};
}

Tensor number_tensor(std::string name, Type type, std::span<const double> values) {
  Tensor tensor{std::move(name), type, {values.size()}};
  with_element(type, [&]<typename Element>(Element) {
    for (const double value : values) {
      const auto element = static_cast<Element>(value);
      tensor.numbers.append(reinterpret_cast<const char*>(&element), sizeof element);
    }
  });
  return tensor;
}

Result<std::vector<double>> numbers_of(const Tensor& tensor) {
  if (tensor.holds_strings()) return fail("{} must hold numbers", describe(tensor));
  return fills_its_shape(tensor).map([&] {
    return with_element(tensor.type, [&]<typename Element>(Element element) {
      std::vector<double> values(tensor.numbers.size() / sizeof element);
      for (std::size_t i = 0; i < values.size(); ++i) {
        std::memcpy(&element, &tensor.numbers[i * sizeof element], sizeof element);
        if constexpr (std::is_same_v<Element, std::uint16_t>) {
          values[i] = tensor.type == Type::kFloat16 ? double{from_half(element)} : element;
        } else {
          values[i] = static_cast<double>(element);
        }
      }
      return values;
    });
  });
}

Result<std::vector<float>> floats_of(const Tensor& tensor) {
  if (tensor.type < Type::kFloat16 || tensor.type > Type::kFloat64) {
    return fail("{} must hold floating-point numbers", describe(tensor));
  }
  return numbers_of(tensor).map([](const std::vector<double>& numbers) {
    return std::vector<float>(numbers.begin(), numbers.end());
  });
}

Tensors stack(std::span<const Tensors* const> rows) {
  Tensors stacked;
  for (const Tensor& first : *rows.front()) {
    const std::size_t place = stacked.size();
    Tensor& all = stacked.emplace_back(Tensor{first.name, first.type, first.shape});
    all.shape.insert(all.shape.begin(), rows.size());
    all.numbers.reserve(rows.size() * first.numbers.size());
    for (const Tensors* row : rows) {
      const Tensor& own = (*row)[place];
      all.numbers += own.numbers;
      all.strings.insert(all.strings.end(), own.strings.begin(), own.strings.end());
    }
  }
  return stacked;
}

Result<Tensor> row_of(const Tensor& tensor, std::size_t row, std::size_t rows) {
  if (tensor.shape.empty() || tensor.shape.front() != rows) {
    return fail("{} must start with a dimension of {}, one for each frame of the call",
                describe(tensor), rows);
  }
  return fills_its_shape(tensor).map([&] {
    const std::size_t bytes = tensor.numbers.size() / rows;
    const auto strings =
        std::span(tensor.strings)
            .subspan(tensor.strings.size() / rows * row, tensor.strings.size() / rows);
    return Tensor{tensor.name,
                  tensor.type,
                  {tensor.shape.begin() + 1, tensor.shape.end()},
                  tensor.numbers.substr(row * bytes, bytes),
                  {strings.begin(), strings.end()}};
  });
}

Result<const Tensor*> find_tensor(const Tensors& tensors, std::string_view name) {
  std::vector<std::string> others;
  for (const Tensor& tensor : tensors) {
    if (tensor.name == name) return &tensor;
    others.push_back(describe(tensor));
  }
  return fail("there is no array of a supported type named {}, only [{}]", quote_name(name),
              fmt::join(others, ", "));
}

std::string quote_name(std::string_view name) {
  std::vector<std::string> keys;
  boost::split(keys, name, [](char letter) { return letter == kNesting; });
  return fmt::format("{:?}", fmt::join(keys, "."));
}

std::string describe(const Tensor& tensor) {
  return fmt::format("{} {} {}", quote_name(tensor.name), info(tensor.type).kserve, tensor.shape);
}

}  // namespace leash::models
