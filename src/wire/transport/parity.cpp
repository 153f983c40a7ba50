#include "wire/transport/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <cassert>

namespace leash::wire {
namespace {

using Byte = unsigned char;
// The usual frame's lists stay off the heap.
template <typename Item>
using List = boost::container::small_vector<Item, 128>;

constexpr double kAcceptedFailure = 0.003;

// A Cauchy matrix, of which every square part can be inverted.
Byte coefficient(std::size_t parity_row, std::size_t data_column) {
  return gf_inv(static_cast<Byte>((kMaxDataBlocks + parity_row) ^ data_column));
}

Byte* bytes_of(const Block& block) { return reinterpret_cast<Byte*>(block.bytes); }

// outputs = matrix * inputs
void multiply(List<Byte>& matrix, List<Byte*>& inputs, List<Byte*>& outputs,
              std::size_t block_bytes) {
  constexpr std::size_t kTableBytesPerCoefficient = 32;
  const auto columns = static_cast<int>(inputs.size());
  const auto rows = static_cast<int>(outputs.size());
  List<std::array<Byte, kTableBytesPerCoefficient>> tables(matrix.size(),
                                                           boost::container::default_init);
  ec_init_tables(columns, rows, matrix.data(), tables[0].data());
  ec_encode_data(static_cast<int>(block_bytes), columns, rows, tables[0].data(), inputs.data(),
                 outputs.data());
}

// The inverse of the coefficients at these rows and columns.
List<Byte> invert(const List<std::size_t>& rows, const List<std::size_t>& columns) {
  List<Byte> square;
  for (const std::size_t row : rows) {
    for (const std::size_t column : columns) square.push_back(coefficient(row, column));
  }
  List<Byte> inverse(square.size());
  const int singular =
      gf_invert_matrix(square.data(), inverse.data(), static_cast<int>(rows.size()));
  assert(singular == 0);
  return inverse;
}

}  // namespace

std::size_t parity_needed(std::size_t data_blocks, double loss) {
  const std::size_t most = std::min(kMaxParityBlocks, data_blocks / 2 + 1);
  // The chance that exactly `parity` blocks are lost before `data_blocks` have arrived.
  double exactly = 1;
  for (std::size_t block = 0; block < data_blocks; ++block) exactly *= 1 - loss;
  double survives = exactly;
  std::size_t parity = 0;
  while (survives < 1 - kAcceptedFailure && parity < most) {
    exactly *= loss * static_cast<double>(data_blocks + parity) / static_cast<double>(parity + 1);
    survives += exactly;
    ++parity;
  }
  return parity;
}

void make_parity(std::span<const Block> data, std::span<const Block> parity,
                 std::size_t block_bytes) {
  List<Byte> matrix;
  List<Byte*> inputs;
  List<Byte*> outputs;
  for (const Block& block : data) inputs.push_back(bytes_of(block));
  for (std::size_t row = 0; row < parity.size(); ++row) {
    outputs.push_back(bytes_of(parity[row]));
    for (std::size_t column = 0; column < data.size(); ++column) {
      matrix.push_back(coefficient(row, column));
    }
  }
  multiply(matrix, inputs, outputs, block_bytes);
}

// With A the coefficients of the lost data and B those of the kept data, parity = A lost + B kept.
// Adding is its own inverse in this field, so lost = inverse(A) parity + inverse(A) B kept.
void repair(std::span<const Block> data, std::span<const Block> parity, std::size_t block_bytes) {
  List<std::size_t> lost;
  List<std::size_t> kept;
  for (std::size_t column = 0; column < data.size(); ++column) {
    (data[column].present ? kept : lost).push_back(column);
  }
  if (lost.empty()) return;
  List<std::size_t> rows;
  for (std::size_t row = 0; row < parity.size() && rows.size() < lost.size(); ++row) {
    if (parity[row].present) rows.push_back(row);
  }
  assert(rows.size() == lost.size());

  const List<Byte> inverse = invert(rows, lost);
  List<Byte> matrix;
  List<Byte*> outputs;
  for (std::size_t output = 0; output < lost.size(); ++output) {
    const auto weights = std::span(&inverse[output * rows.size()], rows.size());
    matrix.insert(matrix.end(), weights.begin(), weights.end());
    for (const std::size_t column : kept) {
      Byte sum = 0;
      for (std::size_t i = 0; i < rows.size(); ++i) {
        sum ^= gf_mul(weights[i], coefficient(rows[i], column));
      }
      matrix.push_back(sum);
    }
    outputs.push_back(bytes_of(data[lost[output]]));
  }
  List<Byte*> inputs;
  for (const std::size_t row : rows) inputs.push_back(bytes_of(parity[row]));
  for (const std::size_t column : kept) inputs.push_back(bytes_of(data[column]));
  multiply(matrix, inputs, outputs, block_bytes);
}

}  // namespace leash::wire
