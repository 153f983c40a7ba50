#include "models/tensor.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

namespace leash::models {
namespace {

static_assert(std::endian::native == std::endian::little, "Tensors are copied as they lie");

constexpr std::array kTypes{
    TypeInfo{Type::kUint8, 1, "UINT8", "|u1"},  TypeInfo{Type::kFloat16, 2, "FP16", "<f2"},
    TypeInfo{Type::kFloat32, 4, "FP32", "<f4"}, TypeInfo{Type::kFloat64, 8, "FP64", "<f8"},
    TypeInfo{Type::kBlob, 0, "BYTES", "bytes"}, TypeInfo{Type::kText, 0, "BYTES", "str"},
};

float from_half(std::uint16_t bits) {
  const int exponent = (bits >> 10) & 0x1f;
  const auto fraction = static_cast<float>(bits & 0x3ff);
  float size = std::ldexp(exponent == 0 ? fraction : fraction + 1024, std::max(exponent, 1) - 25);
  if (exponent == 0x1f) size = fraction == 0 ? INFINITY : NAN;
  return (bits >> 15) != 0 ? -size : size;
}

template <typename Element, typename Convert>
std::vector<float> convert_each(std::string_view bytes, Convert convert) {
  std::vector<float> values(bytes.size() / sizeof(Element));
  for (std::size_t i = 0; i < values.size(); ++i) {
    Element element;
    std::memcpy(&element, &bytes[i * sizeof(Element)], sizeof(Element));
    values[i] = convert(element);
  }
  return values;
}

bool fills_its_shape(const Tensor& tensor) {
  std::size_t bytes = info(tensor.type).bytes;
  for (const std::size_t size : tensor.shape) {
    if (__builtin_mul_overflow(bytes, size, &bytes)) return false;
  }
  return bytes == tensor.numbers.size();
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

Result<std::vector<float>> floats_of(const Tensor& tensor) {
  if (tensor.holds_strings() || tensor.type == Type::kUint8) {
    return fail("{} must hold floating-point numbers", describe(tensor));
  }
  if (!fills_its_shape(tensor)) {
    return fail("{} came with {} bytes of data", describe(tensor), tensor.numbers.size());
  }
  const auto narrow = [](auto value) { return static_cast<float>(value); };
  if (tensor.type == Type::kFloat16) return convert_each<std::uint16_t>(tensor.numbers, from_half);
  if (tensor.type == Type::kFloat32) return convert_each<float>(tensor.numbers, narrow);
  return convert_each<double>(tensor.numbers, narrow);
}

Result<const Tensor*> find_tensor(const Tensors& tensors, std::string_view name) {
  std::vector<std::string> others;
  for (const Tensor& tensor : tensors) {
    if (tensor.name == name) return &tensor;
    others.push_back(describe(tensor));
  }
  return fail("there is no array of a supported type named {:?}, only [{}]", name,
              fmt::join(others, ", "));
}

std::string describe(const Tensor& tensor) {
  return fmt::format("{:?} {} {}", tensor.name, info(tensor.type).kserve, tensor.shape);
}

}  // namespace leash::models
