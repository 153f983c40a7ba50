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

enum class Type : std::uint8_t {
  kBool,
  kUint8,
  kUint16,
  kUint32,
  kUint64,
  kInt8,
  kInt16,
  kInt32,
  kInt64,
  kFloat16,
  kBfloat16,
  kFloat32,
  kFloat64,
  kBlob,
  kText,
};

// Parts the keys in the name of a tensor that lies in nested maps. Real names hold dots and
// slashes.
inline constexpr char kNesting = '\x1f';

// The name is that key, or lies in the map of that key.
inline bool is_under(std::string_view name, std::string_view key) {
  return name.substr(0, name.find(kNesting)) == key;
}

using Shape = std::vector<std::size_t>;

struct Tensor {
  std::string name;
  Type type = Type::kFloat32;
  Shape shape;
  std::string numbers;               // Row-major and little-endian.
  std::vector<std::string> strings;  // The elements of a kBlob or kText.
  // Of a list whose elements differ in type or shape, which is otherwise an empty kBlob.
  std::vector<Tensor> uneven_rows;
  bool is_absent = false;  // Such an element was nil.

  [[nodiscard]] bool holds_strings() const { return type == Type::kBlob || type == Type::kText; }
  friend bool operator==(const Tensor&, const Tensor&) = default;
};

using Tensors = std::vector<Tensor>;

// A type's name in each protocol, and how a number of it is stored.
struct TypeInfo {
  Type type;
  std::size_t bytes;
  std::string_view kserve;
  std::string_view numpy;
  double (*load)(const char* bytes) = nullptr;
  void (*append)(std::string& bytes, double value) = nullptr;
};

const TypeInfo& info(Type type);
Result<Type> type_named(std::string_view TypeInfo::*protocol, std::string_view name);

Tensor float_tensor(std::string name, Shape shape, std::span<const float> values);
// A vector of `values`, as a type that holds numbers.
Tensor number_tensor(std::string name, Type type, std::span<const double> values);
// Its numbers, which must fill its shape, as another type.
Tensor converted(const Tensor& tensor, Type type);
// Fails unless the tensor holds exactly as many numbers as its shape says.
Result<std::vector<double>> numbers_of(const Tensor& tensor);
// Fails unless the tensor holds floating-point numbers, and exactly as many as its shape says.
Result<std::vector<float>> floats_of(const Tensor& tensor);
// Each element as a text, with every digit of a number. None if the data does not fill the shape.
std::vector<std::string> texts_of(const Tensor& tensor);

// Gives each tensor a first dimension, along which the rows lie. They must have the same shapes.
Tensors stack(std::span<const Tensors* const> rows);
// Fails unless the tensor has `rows` rows, and the data fills the shape.
Result<Tensor> row_of(const Tensor& tensor, std::size_t row, std::size_t rows);

// On failure the error lists the names that there are.
Result<const Tensor*> find_tensor(const Tensors& tensors, std::string_view name);

// Such as `"prompt"` or `"images"."cam_high"`.
std::string quote_name(std::string_view name);
// Such as `"actions" FP32 [20, 2]`.
std::string describe(const Tensor& tensor);

}  // namespace leash::models
