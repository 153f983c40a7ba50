// What the tests of the adapters share.
#pragma once

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "models/inputs/image.h"
#include "models/models.h"
#include "models/tensor.h"

namespace leash::models {

template <typename T>
std::string error_of(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

// Reads the keys of a [model] table, as they stand.
inline Result<Config> parse_whole_config(const std::string& text) {
  return config::Document::parse(text, "server.toml").and_then([](config::Document document) {
    Config config = read_config(document.root());
    return document.finish().map([&] { return std::move(config); });
  });
}

// Likewise, but the model gives velocities in steps of 100 ms unless the text says otherwise.
inline Result<Config> parse_config(std::string text) {
  const auto has = [&](const char* words) { return text.find(words) != std::string::npos; };
  if (!has("kind =")) text.insert(0, "output.kind = 'velocities'\n");
  if (!has("step_ms =")) text.insert(0, "output.step_ms = 100\n");
  return parse_whole_config(text);
}

inline std::string plain_jpeg(int width, int height, const std::string& colour) {
  std::string rgb;
  for (int i = 0; i < width * height; ++i) rgb += colour;
  return encode_jpeg(rgb, width, height);
}

// Its state starts with `mark`.
inline wire::Observation observation_marked(float mark) {
  wire::Observation observation;
  observation.set_instruction("go");
  for (const float value : {mark, 1.0F, 2.0F, 3.0F, 4.0F}) observation.add_state(value);
  observation.add_images(plain_jpeg(32, 32, "abc"));
  return observation;
}

inline Tensor actions(Shape shape, const std::vector<float>& values) {
  return float_tensor("actions", std::move(shape), values);
}

}  // namespace leash::models
