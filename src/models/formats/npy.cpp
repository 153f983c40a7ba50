#include "models/formats/npy.h"

#include <fmt/ranges.h>

#include <charconv>

#include "base/try.h"

namespace leash::models::npy {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kMagic = "\x93NUMPY\x01\x00"sv;
constexpr std::size_t kHeaderAt = kMagic.size() + 2;

// The header is a Python dict, and only NumPy's own spelling of it is read.
std::string_view between(std::string_view header, std::string_view opening, char closing) {
  const std::size_t at = header.find(opening);
  if (at == std::string_view::npos) return "?";
  header.remove_prefix(at + opening.size());
  return header.substr(0, header.find(closing));
}

Result<Shape> shape_in(std::string_view sizes) {
  constexpr std::size_t kMostDimensions = 32;
  Shape shape;
  while (!sizes.empty()) {
    const auto [end, error] = std::from_chars(sizes.begin(), sizes.end(), shape.emplace_back());
    if (error != std::errc() || shape.size() > kMostDimensions)
      return fail("its shape is unreadable");
    sizes.remove_prefix(std::min(sizes.find_first_not_of(", ", end - sizes.begin()), sizes.size()));
  }
  return shape;
}

// In Fortran's order, the first index changes fastest.
Result<Tensor> to_row_major(const Tensor& tensor) {
  const std::size_t count = TRY(numbers_of(tensor)).size();
  const std::size_t bytes = info(tensor.type).bytes;
  Tensor turned = tensor;
  for (std::size_t from = 0; from < count; ++from) {
    std::size_t to = 0;
    for (std::size_t rest = from; const std::size_t size : tensor.shape) {
      to = to * size + rest % size;
      rest /= size;
    }
    tensor.numbers.copy(&turned.numbers[to * bytes], bytes, from * bytes);
  }
  return turned;
}

}  // namespace

std::string pack(const Tensor& tensor) {
  constexpr std::size_t kAlignment = 64;
  std::string header = fmt::format("{{'descr': '{}', 'fortran_order': False, 'shape': ({}{}), }}",
                                   info(tensor.type).numpy, fmt::join(tensor.shape, ", "),
                                   tensor.shape.size() == 1 ? "," : "");
  header.append(kAlignment - 1 - (kHeaderAt + header.size()) % kAlignment, ' ').push_back('\n');
  std::string file(kMagic);
  info(Type::kUint16).append(file, static_cast<double>(header.size()));
  file.append(header).append(tensor.numbers);
  return file;
}

Result<Tensor> unpack(std::string_view file) {
  if (!file.starts_with(kMagic) || file.size() < kHeaderAt) return fail("it is no NumPy file");
  const auto size = static_cast<std::size_t>(info(Type::kUint16).load(&file[kMagic.size()]));
  const std::string_view header = file.substr(kHeaderAt, size);
  Tensor tensor{.type = TRY(type_named(&TypeInfo::numpy, between(header, "'descr': '", '\'')))};
  if (tensor.holds_strings()) return fail("it holds no numbers");
  tensor.shape = TRY(shape_in(between(header, "'shape': (", ')')));
  tensor.numbers = file.substr(kHeaderAt + header.size());
  const std::string_view fortran = between(header, "'fortran_order': ", ',');
  if (fortran == "False") return tensor;
  return fortran == "True" ? to_row_major(tensor) : fail("its order is unreadable");
}

}  // namespace leash::models::npy
