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

template <typename Element>
Element element_at(const char* bytes) {
  Element element{};
  std::memcpy(&element, bytes, sizeof element);
  return element;
}

template <typename Element>
double load(const char* bytes) {
  return static_cast<double>(element_at<Element>(bytes));
}

double load_half(const char* bytes) {
  const auto bits = static_cast<int>(load<std::uint16_t>(bytes));
  const int exponent = (bits >> 10) & 0x1f;
  const int fraction = bits & 0x3ff;
  double size = std::ldexp(exponent == 0 ? fraction : fraction + 1024, std::max(exponent, 1) - 25);
  if (exponent == 0x1f) size = fraction == 0 ? INFINITY : NAN;
  return (bits >> 15) != 0 ? -size : size;
}

double load_bfloat(const char* bytes) {
  return std::bit_cast<float>(std::uint32_t{element_at<std::uint16_t>(bytes)} << 16U);
}

template <typename Element>
void append(std::string& bytes, double value) {
  const auto element = static_cast<Element>(value);
  bytes.append(reinterpret_cast<const char*>(&element), sizeof element);
}

// A float of 16 bits, rounded to the nearest, and to an even one from half way.
template <int kFractionBits>
void append_short_float(std::string& bytes, double value) {
  constexpr int kBias = (1 << (14 - kFractionBits)) - 1;
  constexpr double kInfinity = (2 * kBias + 1) << kFractionBits;
  const double size = std::abs(value);
  const int exponent = std::clamp(std::ilogb(size), 1 - kBias, kBias);
  // The leading one adds one to the stored exponent, and so does a carry.
  const double bits = std::ldexp(exponent + kBias - 1, kFractionBits) +
                      std::nearbyint(std::ldexp(size, kFractionBits - exponent));
  append<std::uint16_t>(
      bytes,
      std::isnan(value) ? 0x7fff : std::min(bits, kInfinity) + (std::signbit(value) ? 0x8000 : 0));
}

template <typename Element>
constexpr TypeInfo stored_as(Type type, std::string_view kserve, std::string_view numpy) {
  return {type, sizeof(Element), kserve, numpy, load<Element>, append<Element>};
}

constexpr std::array kTypes{
    stored_as<std::uint8_t>(Type::kBool, "BOOL", "|b1"),
    stored_as<std::uint8_t>(Type::kUint8, "UINT8", "|u1"),
    stored_as<std::uint16_t>(Type::kUint16, "UINT16", "<u2"),
    stored_as<std::uint32_t>(Type::kUint32, "UINT32", "<u4"),
    stored_as<std::uint64_t>(Type::kUint64, "UINT64", "<u8"),
    stored_as<std::int8_t>(Type::kInt8, "INT8", "|i1"),
    stored_as<std::int16_t>(Type::kInt16, "INT16", "<i2"),
    stored_as<std::int32_t>(Type::kInt32, "INT32", "<i4"),
    stored_as<std::int64_t>(Type::kInt64, "INT64", "<i8"),
    TypeInfo{Type::kFloat16, 2, "FP16", "<f2", load_half, append_short_float<10>},
    TypeInfo{Type::kBfloat16, 2, "BF16", "bfloat16", load_bfloat, append_short_float<7>},
    stored_as<float>(Type::kFloat32, "FP32", "<f4"),
    stored_as<double>(Type::kFloat64, "FP64", "<f8"),
    TypeInfo{Type::kBlob, 0, "BYTES", "bytes"},
    TypeInfo{Type::kText, 0, "BYTES", "str"},
};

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
  for (const double value : values) info(type).append(tensor.numbers, value);
  return tensor;
}

Tensor converted(const Tensor& tensor, Type type) {
  Tensor other = number_tensor(tensor.name, type, numbers_of(tensor).value());
  other.shape = tensor.shape;
  return other;
}

Result<std::vector<double>> numbers_of(const Tensor& tensor) {
  if (tensor.holds_strings()) return fail("{} must hold numbers", describe(tensor));
  return fills_its_shape(tensor).map([&] {
    const TypeInfo& type = info(tensor.type);
    std::vector<double> values(tensor.numbers.size() / type.bytes);
    for (std::size_t i = 0; i < values.size(); ++i) {
      values[i] = type.load(&tensor.numbers[i * type.bytes]);
    }
    return values;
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

std::vector<std::string> texts_of(const Tensor& tensor) {
  if (!fills_its_shape(tensor)) return {};
  std::vector texts = tensor.strings;
  const TypeInfo& type = info(tensor.type);
  for (std::size_t at = 0; at < tensor.numbers.size(); at += type.bytes) {
    const char* bytes = &tensor.numbers[at];
    texts.push_back(tensor.type == Type::kInt64 ? fmt::to_string(element_at<std::int64_t>(bytes))
                    : tensor.type == Type::kUint64
                        ? fmt::to_string(element_at<std::uint64_t>(bytes))
                    : tensor.type == Type::kFloat32 ? fmt::to_string(element_at<float>(bytes))
                                                    : fmt::to_string(type.load(bytes)));
  }
  return texts;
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
  if (tensor.uneven_rows.size() == rows) return tensor.uneven_rows[row];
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
