// What goes into a model and comes out of it, whichever protocol carries it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace leash::models {

enum class Type : std::uint8_t { kUint8, kFloat16, kFloat32, kFloat64, kBlob, kText };

using Shape = std::vector<std::size_t>;

struct Tensor {
  std::string name;
  Type type = Type::kFloat32;
  Shape shape;
  std::string numbers;               // Row-major and little-endian.
  std::vector<std::string> strings;  // The elements of a kBlob or kText.

  [[nodiscard]] bool holds_strings() const { return type == Type::kBlob || type == Type::kText; }
  friend bool operator==(const Tensor&, const Tensor&) = default;
};

using Tensors = std::vector<Tensor>;

// A type's name in each protocol.
struct TypeInfo {
  Type type;
  std::size_t bytes;
  std::string_view kserve;
  std::string_view numpy;
};

const TypeInfo& info(Type type);
Result<Type> type_named(std::string_view TypeInfo::*protocol, std::string_view name);

Tensor float_tensor(std::string name, Shape shape, std::span<const float> values);
// Fails unless the tensor holds floating-point numbers, and exactly as many as its shape says.
Result<std::vector<float>> floats_of(const Tensor& tensor);

// On failure the error lists the names that there are.
Result<const Tensor*> find_tensor(const Tensors& tensors, std::string_view name);

// Such as `"actions" FP32 [20, 2]`.
std::string describe(const Tensor& tensor);

}  // namespace leash::models
