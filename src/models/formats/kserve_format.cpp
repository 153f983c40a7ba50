#include "models/formats/kserve_format.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

namespace leash::models::kserve {
namespace {

using Json = nlohmann::json;

// In a binary BYTES tensor, each element follows its length.
constexpr std::size_t kLengthBytes = 4;

const char* tensors_key(Direction direction) {
  return direction == Direction::kRequest ? "inputs" : "outputs";
}

// Depth is bounded because walking and copying JSON values recurses.
Result<Json> parse_object(std::string_view text) {
  constexpr int kMaxDepth = 32;
  const auto shallow = [](int depth, auto, const auto&) { return depth <= kMaxDepth; };
  Json json = Json::parse(text, shallow, false);
  if (!json.is_object()) return fail("the body is not a JSON object");
  return json;
}

std::string text_at(const Json& object, const char* key) {
  const auto value = object.find(key);
  if (value == object.end() || value->is_null()) return "";
  return value->is_string() ? value->get<std::string>() : value->dump();
}

// Empty if the model reports none. It may give one for each row.
Result<std::string> version_at(const Json& object) {
  const auto all = object.find("model_version");
  if (all == object.end() || all->is_null()) return "";
  const Json& first = all->is_array() && !all->empty() ? all->front() : *all;
  const auto is_alike = [&](const Json& other) { return other == first; };
  if (!(first.is_string() || first.is_number()) || !std::ranges::all_of(*all, is_alike)) {
    return fail(R"(the model's "model_version" is not one text or number: have it send one)");
  }
  return first.is_string() ? first.get<std::string>() : first.dump();
}

// Throws for a negative number or a fraction, which get() would cast.
std::size_t count_in(const Json& number) {
  return number.get_ref<const Json::number_unsigned_t&>();
}

Result<std::vector<std::string>> split_strings(std::string_view bytes) {
  std::vector<std::string> strings;
  while (bytes.size() >= kLengthBytes) {
    const auto length = static_cast<std::size_t>(info(Type::kUint32).load(bytes.data()));
    if (length > bytes.size() - kLengthBytes) break;
    strings.emplace_back(bytes.substr(kLengthBytes, length));
    bytes.remove_prefix(kLengthBytes + length);
  }
  if (!bytes.empty()) return fail("a BYTES tensor is cut short");
  return strings;
}

// `data` may be flat or nested. Servers write NaN as null.
void fill_from_json(Tensor& tensor, const Json& data) {
  if (data.is_array()) {
    for (const Json& element : data) fill_from_json(tensor, element);
  } else if (tensor.holds_strings()) {
    tensor.strings.push_back(data.get<std::string>());
  } else if (tensor.type == Type::kUint8) {
    info(tensor.type).append(tensor.numbers, std::clamp(data.get<double>(), 0.0, 255.0));
  } else {
    if (tensor.type != Type::kFloat32) tensor.type = Type::kFloat64;
    const double value = data.is_null()      ? NAN
                         : data.is_boolean() ? static_cast<double>(data.get<bool>())
                                             : data.get<double>();
    info(tensor.type).append(tensor.numbers, value);
  }
}

Result<Tensors> read_tensors(const Json& entries, std::string_view binary) {
  const Json::json_pointer size_at("/parameters/binary_data_size");
  Tensors tensors;
  for (const Json& entry : entries) {
    const bool is_binary = entry.contains(size_at);
    const std::size_t size = is_binary ? count_in(entry.at(size_at)) : 0;
    if (size > binary.size()) return fail("the binary tensors are cut short");
    const std::string_view bytes = binary.substr(0, size);
    binary.remove_prefix(size);

    const Result<Type> type = type_named(&TypeInfo::kserve, text_at(entry, "datatype"));
    if (!type) continue;
    Tensor& tensor = tensors.emplace_back(Tensor{text_at(entry, "name"), *type});
    for (const Json& side : entry.at("shape")) tensor.shape.push_back(count_in(side));
    if (!is_binary) {
      fill_from_json(tensor, entry.at("data"));
    } else if (!tensor.holds_strings()) {
      tensor.numbers = bytes;
    } else if (auto strings = split_strings(bytes)) {
      tensor.strings = std::move(*strings);
    } else {
      return tl::unexpected(strings.error());
    }
  }
  return tensors;
}

// A picture has too many numbers to make a Json value of each.
std::string json_data(const Tensor& tensor) {
  if (tensor.holds_strings()) return Json(tensor.strings).dump();
  std::string data = "[";
  const auto out = std::back_inserter(data);
  if (tensor.type == Type::kUint8) {
    for (const char byte : tensor.numbers) {
      data.append(fmt::format_int(static_cast<std::uint8_t>(byte)).c_str()).push_back(',');
    }
  } else {
    for (const double value : numbers_of(tensor).value_or(std::vector<double>())) {
      if (!std::isfinite(value)) {
        data += "null,";
      } else if (tensor.type == Type::kBool) {
        fmt::format_to(out, "{},", value != 0);
      } else if (tensor.type == Type::kFloat32) {
        fmt::format_to(out, "{},", static_cast<float>(value));
      } else {
        fmt::format_to(out, "{},", value);
      }
    }
  }
  if (data.ends_with(',')) data.pop_back();
  return data + "]";
}

bool fits(const Tensor& tensor, const Json& declared) {
  const auto size_fits = [](const Json& wanted, std::size_t size) {
    return wanted == -1 || wanted == size;
  };
  return text_at(declared, "datatype") == info(tensor.type).kserve &&
         std::ranges::equal(declared.at("shape").get<std::vector<Json>>(), tensor.shape, size_fits);
}

}  // namespace

Body pack(Direction direction, const Message& message) {
  Json json{{"id", message.id}, {tensors_key(direction), Json::array()}};
  if (direction == Direction::kRequest) json["parameters"]["binary_data_output"] = true;
  if (message.timeout > 0s) json["parameters"]["timeout"] = message.timeout.count();
  if (!message.model_name.empty()) json["model_name"] = message.model_name;
  if (!message.model_version.empty()) json["model_version"] = message.model_version;
  std::size_t binary_bytes = 0;
  for (const Tensor& tensor : message.tensors) {
    std::size_t size = tensor.numbers.size();
    for (const std::string& string : tensor.strings) size += kLengthBytes + string.size();
    binary_bytes += size;
    json[tensors_key(direction)].push_back({{"name", tensor.name},
                                            {"shape", tensor.shape},
                                            {"datatype", info(tensor.type).kserve},
                                            {"parameters", {{"binary_data_size", size}}}});
  }
  Body body{json.dump()};
  body.json_bytes = body.bytes.size();
  body.bytes.reserve(body.json_bytes + binary_bytes);
  for (const Tensor& tensor : message.tensors) {
    body.bytes += tensor.numbers;
    for (const std::string& string : tensor.strings) {
      info(Type::kUint32).append(body.bytes, static_cast<double>(string.size()));
      body.bytes += string;
    }
  }
  return body;
}

std::string pack_json(const Message& request) {
  std::vector<std::string> inputs;
  for (const Tensor& tensor : request.tensors) {
    inputs.push_back(fmt::format(R"({{"name":{},"shape":{},"datatype":"{}","data":{}}})",
                                 Json(tensor.name).dump(), Json(tensor.shape).dump(),
                                 info(tensor.type).kserve, json_data(tensor)));
  }
  const std::string timeout =
      request.timeout > 0s
          ? fmt::format(R"("parameters":{{"timeout":{}}},)", request.timeout.count())
          : "";
  return fmt::format(R"({{"id":{},{}"inputs":[{}]}})", Json(request.id).dump(), timeout,
                     fmt::join(inputs, ","));
}

Result<Message> unpack(Direction direction, std::string_view body,
                       std::string_view json_bytes) try {
  std::size_t split = body.size();
  if (!json_bytes.empty() &&
      (std::from_chars(json_bytes.begin(), json_bytes.end(), split).ec != std::errc() ||
       split > body.size())) {
    return fail("{} is {:?} for a body of {} bytes", kJsonBytesHeader, json_bytes, body.size());
  }
  const Result<Json> json = parse_object(body.substr(0, split));
  if (!json) return tl::unexpected(json.error());
  const Result<std::string> version = version_at(*json);
  if (!version) return tl::unexpected(version.error());
  return read_tensors(json->at(tensors_key(direction)), body.substr(split)).map([&](auto tensors) {
    return Message{
        text_at(*json, "id"), text_at(*json, "model_name"), *version, std::move(tensors),
        Duration(count_in(json->value(Json::json_pointer("/parameters/timeout"), Json(0U))))};
  });
} catch (const Json::exception& error) {
  return fail("the body is not KServe v2: {}", error.what());
}

bool is_ensemble(std::string_view metadata) {
  const Result<Json> json = parse_object(metadata);
  return json && json->value("platform", Json()) == "ensemble";
}

Result<std::string> compare_inputs(std::string_view metadata, const Tensors& inputs) try {
  const Result<Json> json = parse_object(metadata);
  if (!json) return tl::unexpected(json.error());
  const Json declared = json->value("inputs", Json::array());
  if (declared.empty()) return "";

  std::string lacking;
  std::vector<std::string> faults;
  Tensors unmatched = inputs;
  for (const Json& input : declared) {
    const std::string name = text_at(input, "name");
    const std::string wanted = fmt::format("the model takes {:?} {} {}", name,
                                           text_at(input, "datatype"), text_at(input, "shape"));
    const auto given = std::ranges::find(unmatched, name, &Tensor::name);
    if (given == unmatched.end()) {
      lacking += wanted + ", which the config does not give\n";
      continue;
    }
    if (!fits(*given, input))
      faults.push_back(wanted + ", but the config gives " + describe(*given));
    unmatched.erase(given);
  }
  for (const Tensor& extra : unmatched) {
    faults.push_back(fmt::format(
        R"(the config gives {}, which the model does not take: rename it, or set its name to "")",
        describe(extra)));
  }
  if (!faults.empty()) return fail("{}{}", lacking, fmt::join(faults, "\n"));
  return lacking;
} catch (const Json::exception& error) {
  return fail("the model's metadata is not KServe v2: {}", error.what());
}

}  // namespace leash::models::kserve
