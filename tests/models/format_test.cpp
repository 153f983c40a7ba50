#include <boost/algorithm/hex.hpp>
#include <cmath>

#include "models/formats/kserve_format.h"
#include "models/formats/openpi_format.h"
#include "models/helpers.h"
#include "models/output.h"

namespace leash::models {
namespace {

using namespace std::string_literals;
using kserve::Direction;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsNan;

// Both were captured from openpi's own client and server.
const std::string kOpenpiRequest = boost::algorithm::unhex(
    "81a5696d61676584c40b5f5f6e6461727261795f5fc3c40464617461c403070707c4056474797065a37c7531c405"
    "736861706593010103"s);
const std::string kOpenpiReply = boost::algorithm::unhex(
    "83a7616374696f6e7384c40b5f5f6e6461727261795f5fc3c40464617461c4100000803f0000803f0000803f0000"
    "803fc4056474797065a33c6634c4057368617065920202a16e01ad7365727665725f74696d696e6781a8696e6665"
    "725f6d73cb3fc848301a744000"s);

TEST(OutputConfig, WaypointsRefuseAScaleThatTheyWouldIgnore) {
  const std::string model = "url = 'ws://localhost:1'\noutput.angular_scale = -1\n";
  EXPECT_EQ(error_of(parse_config(model)), "no error");
  EXPECT_THAT(error_of(parse_config(model + "output.kind = 'waypoints'")),
              HasSubstr("y must point left"));
}

TEST(OpenpiFormat, WritesWhatItsOwnClientWrites) {
  EXPECT_EQ(openpi::pack({{"image", Type::kUint8, {1, 1, 3}, "\7\7\7"}}), kOpenpiRequest);
}

TEST(OpenpiFormat, ReadsWhatItsOwnServerWrites) {
  EXPECT_EQ(openpi::unpack(kOpenpiReply).value().front(), actions({2, 2}, {1, 1, 1, 1}));
}

TEST(OpenpiFormat, ReadsAVersionThatIsANumberOrANumpyScalar) {
  const auto version = [](const std::string& value) {
    return fmt::to_string(numbers_of(openpi::unpack("\x81\xa1v" + value).value().at(0))->at(0));
  };
  EXPECT_EQ(version("\xcb\x3f\xf8\0\0\0\0\0\0"s), "1.5");
  EXPECT_EQ(version("\x82\xc4\x0d__npgeneric__\xc3\xc4\x04"
                    "data\x07"),
            "7");
}

TEST(OpenpiFormat, NestsMapsAndListsAsPythonDoes) {
  const auto text = [](std::string name, Shape shape, std::vector<std::string> strings) {
    std::ranges::replace(name, '>', kNesting);
    return Tensor{name, Type::kText, std::move(shape), {}, std::move(strings)};
  };
  const Tensors tensors{text("a>b", {1}, {"x"}), text("a>c", {2, 1}, {"y", "z"})};
  // {"a": {"b": "x", "c": ["y", "z"]}}
  EXPECT_EQ(openpi::pack(tensors), boost::algorithm::unhex("81a16182a162a178a16392a179a17a"s));
  EXPECT_EQ(openpi::unpack(openpi::pack(tensors)), tensors);
  // [[1, 2.5]]
  EXPECT_THAT(floats_of(openpi::unpack("\x91\x92\x01\xca\x40\x20\0\0"s, "a").value().at(0)).value(),
              ElementsAre(1, 2.5));
}

TEST(Excerpt, KeepsBothEndsOfALongComplaint) {
  const std::string quoted = excerpt("cannot encode " + std::string(9000, 'x') + " as UTF-8");
  EXPECT_THAT(quoted, AllOf(HasSubstr("cannot encode"), HasSubstr("as UTF-8")));
  EXPECT_LT(quoted.size(), 500U);
}

TEST(OpenpiFormat, RefusesEveryTruncationAndAHugeClaimedSize) {
  for (std::size_t size = 0; size < kOpenpiReply.size(); ++size) {
    EXPECT_FALSE(openpi::unpack(kOpenpiReply.substr(0, size))) << size;
  }
  EXPECT_FALSE(openpi::unpack("\xdf\xff\xff\xff\xff"));
  EXPECT_FALSE(openpi::unpack(std::string(100'000, '\x91')));
}

TEST(KserveFormat, BinaryTensorsSurviveARoundTripButNoTruncation) {
  const Tensors tensors{actions({1, 2}, {1, 2}), {"text", Type::kBlob, {2}, {}, {"a\0b"s, ""}}};
  const kserve::Body body = kserve::pack(Direction::kReply, {"7", "m", "3", tensors});
  const std::string json_bytes = std::to_string(body.json_bytes);
  const kserve::Message message = kserve::unpack(Direction::kReply, body.bytes, json_bytes).value();
  EXPECT_EQ(message.id, "7");
  EXPECT_EQ(message.model_version, "3");
  EXPECT_EQ(message.tensors, tensors);
  for (std::size_t size = 0; size < body.bytes.size(); ++size) {
    EXPECT_FALSE(kserve::unpack(Direction::kReply, body.bytes.substr(0, size), json_bytes)) << size;
  }
}

TEST(KserveFormat, AVersionIsOneTextOrNumberOrTheReplyFails) {
  const auto version_in = [](const std::string& json) {
    return kserve::unpack(Direction::kReply, R"({"outputs": [], "model_version": )" + json + "}",
                          "")
        .map([](const kserve::Message& message) { return message.model_version; });
  };
  EXPECT_EQ(version_in(R"(["nav-2", "nav-2"])"), "nav-2");
  EXPECT_EQ(version_in("12"), "12");
  EXPECT_EQ(version_in("null"), "");
  for (const char* json : {R"(["nav-1", "nav-2"])", R"({"a": 1})", "true", "[]", "[[1]]"}) {
    EXPECT_FALSE(version_in(json)) << json;
  }
}

TEST(KserveFormat, ReadsFlatAndNestedJsonTensors) {
  for (const std::string data : {"[1, 2.5, null, 4]", "[[1, 2.5], [null, 4]]"}) {
    const std::string body =
        R"({"outputs": [{"name": "a", "datatype": "FP64", "shape": [2, 2], "data": )" + data +
        "}]}";
    const kserve::Message message = kserve::unpack(Direction::kReply, body, "").value();
    EXPECT_THAT(floats_of(message.tensors.at(0)).value(), ElementsAre(1, 2.5, IsNan(), 4));
  }
}

TEST(KserveFormat, RefusesOtherJson) {
  for (const std::string& body :
       {"[]"s, "{}"s, R"({"outputs": [{"datatype": "FP32"}]})"s,
        R"({"outputs": [{"datatype": "FP32", "shape": [-3.2], "data": []}]})"s,
        std::string(100'000, '[')}) {
    EXPECT_FALSE(kserve::unpack(Direction::kReply, body, ""));
  }
}

TEST(KserveFormat, NamesEachInputThatDiffersFromTheDeclaredOnes) {
  const std::string metadata = R"({"inputs": [
      {"name": "image", "datatype": "FP32", "shape": [-1, 3]},
      {"name": "goal", "datatype": "FP32", "shape": [2]}]})";
  const Tensor goal{"goal", Type::kFloat32, {2}};
  EXPECT_TRUE(kserve::compare_inputs(metadata, {{"image", Type::kFloat32, {9, 3}}, goal}));
  EXPECT_THAT(error_of(kserve::compare_inputs(
                  metadata, {{"image", Type::kUint8, {1, 3}}, {"prompt", Type::kText, {1}}})),
              AllOf(HasSubstr(R"(takes "image" FP32 [-1,3], but the config gives "image" UINT8)"),
                    HasSubstr(R"(takes "goal")"), HasSubstr(R"(gives "prompt")")));
}

TEST(Tensor, ReadsHalfFloats) {
  const Tensor halves{"h", Type::kFloat16, {4}, "\x00\x3c\x00\xc1\x01\x00\x00\x7c"s};
  EXPECT_THAT(floats_of(halves).value(), ElementsAre(1, -2.5, std::ldexp(1, -24), INFINITY));
}

TEST(Tensor, ReadsBfloats) {
  const Tensor halves{"h", type_named(&TypeInfo::kserve, "BF16").value(), {2}, "\x80\x3f\x20\xc0"s};
  EXPECT_THAT(floats_of(halves).value(), ElementsAre(1, -2.5));
}

Reply reply_of(Tensors outputs) {
  return {
      .outputs = std::move(outputs), .version = "v", .names_version = true, .names_request = true};
}

TEST(Output, MoreThanTwoColumnsNeedTheConfigToChoose) {
  const Reply reply = reply_of({actions({1, 3}, {1, 2, 3})});
  for (const std::string kind : {"velocities", "waypoints"}) {
    const std::string keys = "url = 'ws://m'\noutput.kind = '" + kind + "'\n";
    EXPECT_THAT(error_of(read_output(parse_config(keys).value(), reply)),
                AllOf(HasSubstr("has 3 columns"), HasSubstr("model.output.columns")));
    EXPECT_THAT(
        read_output(parse_config(keys + "output.columns = [0, 1]").value(), reply)->values(),
        ElementsAre(1, 2));
  }
}

TEST(Output, EachWordExcusesOnlyWhatItNames) {
  for (std::uint32_t lacking = 0; lacking < 8; ++lacking) {
    Reply reply = reply_of({actions({1, 2}, {1, 2})});
    reply.names_request = !Unnamed{lacking}.has(Unnamed::kRequest);
    reply.names_version = !Unnamed{lacking}.has(Unnamed::kVersion);
    if (!Unnamed{lacking}.has(Unnamed::kLoad)) {
      reply.outputs->push_back({"load_id", Type::kText, {2}, {}, {"a1", "a1"}});
    }
    for (std::uint32_t word = 0; word < 8; ++word) {
      const auto output = read_output({.cannot_name = {word}, .max_batch = 4}, reply);
      ASSERT_EQ(output.has_value(), (lacking & ~word) == 0) << lacking << " " << word;
      if (output) {
        EXPECT_EQ(output->version().excused(), lacking);
        EXPECT_EQ(output->version().load(), Unnamed{lacking}.has(Unnamed::kLoad) ? "" : "a1");
      }
    }
  }
}

TEST(Output, OnlyBatchesNeedALoadAndItMustBeOne) {
  Reply reply = reply_of({actions({1, 2}, {1, 2})});
  EXPECT_EQ(read_output({}, reply).value().version().excused(), 0U);
  EXPECT_THAT(error_of(read_output({.max_batch = 4}, reply)),
              HasSubstr(R"(cannot_name = ["load"])"));
  reply.outputs->push_back({"load_id", Type::kText, {2}, {}, {"a1", "b2"}});
  EXPECT_THAT(error_of(read_output({.max_batch = 4}, reply)), HasSubstr("is not one text"));
}

TEST(Config, TakesOnlyTheThreeWordsAndNeedsOneToSendNoId) {
  EXPECT_THAT(error_of(parse_config("url = 'ws://m'\ncannot_name = ['id']")),
              HasSubstr(R"(any of "request")"));
  EXPECT_THAT(error_of(parse_config("url = 'ws://m'\necho.name = ''")), HasSubstr("cannot_name"));
  EXPECT_TRUE(parse_config("url = 'ws://m'\necho.name = ''\ncannot_name = ['request']"));
}

TEST(Output, HasNoMeaningUnlessTheConfigGivesIt) {
  const auto refusal = [](const std::string& keys) {
    return error_of(parse_whole_config("url = 'ws://m'\n" + keys));
  };
  EXPECT_THAT(refusal(""), AllOf(HasSubstr("output.kind"), HasSubstr("waypoints")));
  EXPECT_THAT(refusal("output.step_ms = 100"), HasSubstr("output.kind"));
  EXPECT_THAT(refusal("output.kind = 'velocities'"), HasSubstr("output.step_ms"));
  EXPECT_EQ(refusal("output = { kind = 'velocities', step_ms = 100 }"), "no error");
}

TEST(Output, TakesTheChosenColumnsWithTheirUnits) {
  const Config config = parse_config(R"(
    url = "ws://m"
    output = { kind = "waypoints", columns = [2, 0], step_ms = 250, linear_scale = 0.1 })")
                            .value();
  const Reply reply = reply_of({actions({1, 2, 3}, {1, 2, 3, 4, 5, 6})});
  const wire::ModelOutput output = read_output(config, reply).value();
  EXPECT_THAT(output.values(), ElementsAre(3, 1, 6, 4));
  EXPECT_EQ(output.kind(), wire::ModelOutput::WAYPOINTS);
  EXPECT_EQ(output.step_us(), 250'000U);
  EXPECT_FLOAT_EQ(output.linear_scale(), 0.1F);
}

std::string named_in(const std::string& keys, const Tensors& more, std::size_t rows = 1) {
  Tensors outputs{actions({rows, 1, 2}, std::vector<float>(2 * rows))};
  outputs.insert(outputs.end(), more.begin(), more.end());
  const auto output = read_output(parse_config("url = 'ws://m'\n" + keys).value(),
                                  reply_of(outputs), rows - 1, rows);
  if (!output) return output.error().message;
  std::string text;
  for (const auto& named : output->named())
    text += fmt::format("{}={} ", named.name(), named.value());
  return text;
}

TEST(Output, CarriesDoneAndTheNamedValuesOfItsOwnRow) {
  const Tensor done = number_tensor("done", Type::kBool, std::array{0.0, 1.0});
  const Tensor shelf = number_tensor("shelf", Type::kInt64, std::array{5.0, -7.0});
  EXPECT_EQ(named_in("", {done, shelf}, 2), "done=1 ");
  EXPECT_EQ(named_in("output.named = ['shelf']", {done, shelf}, 2), "done=1 shelf=-7 ");
  EXPECT_EQ(named_in("output.done = 'shelf'", {done, shelf}, 2), "done=-7 ");
  EXPECT_THAT(named_in("", {done}), HasSubstr("one number for each frame"));
  EXPECT_EQ(named_in("output.ignore_done = true", {done}), "");
  EXPECT_THAT(named_in("output.done = 'done'", {done}), HasSubstr("one number for each frame"));
  EXPECT_THAT(named_in("output.named = ['gone']", {}), HasSubstr("mend model.output.named"));
}

TEST(Output, ReadsEachRowsDoneAsItWouldAlone) {
  const auto last_row = [](const std::string& second) {
    const std::string first = "\x92\xc2";  // A list of two, of which False comes first.
    return named_in("", openpi::unpack("\x81\xa4"s + "done" + first + second).value(), 2);
  };
  EXPECT_EQ(last_row("\x91\x01"), "done=1 ") << "[1]";
  EXPECT_EQ(last_row("\xc0"), "") << "None";
  EXPECT_THAT(last_row("\x92\x01\x01"), HasSubstr("one number for each frame"));
  EXPECT_THAT(last_row("\xa3yes"), HasSubstr("model.output.ignore_done"));
  EXPECT_THAT(last_row("\xca\x7f\xc0\x01\x01"), HasSubstr("NaN"));
}

TEST(Output, RefusesADoneThatIsADict) {
  const Tensors done = openpi::unpack("\x81\xa4"s + "done" + "\x81\xa1p\x01").value();
  EXPECT_THAT(named_in("", done), HasSubstr("model.output.ignore_done"));
  EXPECT_EQ(named_in("output.ignore_done = true", done), "");
}

TEST(Output, TakesDoneAsPythonOrJsonWritesIt) {
  for (const std::string& value : {"\xc3"s, "\x01"s, "\x91\xc3"s}) {
    EXPECT_EQ(named_in("", openpi::unpack("\x81\xa4"
                                          "done" +
                                          value)
                               .value()),
              "done=1 ");
  }
  const std::string body =
      R"({"outputs": [{"name": "done", "datatype": "BOOL", "shape": [1], "data": [true]}]})";
  EXPECT_EQ(named_in("", kserve::unpack(Direction::kReply, body, "").value().tensors), "done=1 ");
}

TEST(Output, ExplainsAWrongNameShapeOrType) {
  const auto error = [](Tensor tensor) {
    return error_of(read_output(Config{}, reply_of({std::move(tensor)})));
  };
  EXPECT_THAT(error({"plan", Type::kFloat32, {0, 2}}), HasSubstr(R"(only ["plan" FP32 [0, 2]])"));
  EXPECT_THAT(error(actions({2}, {1, 2})), HasSubstr("must be [steps, columns]"));
  EXPECT_THAT(error(actions({2, 1}, {1, 2})), HasSubstr("has no column 1"));
  EXPECT_THAT(error(actions({2, 2}, {1, 2})), HasSubstr("came with 8 bytes"));
  EXPECT_THAT(error({"actions", Type::kUint8, {1, 2}, "ab"}), HasSubstr("floating-point"));
  EXPECT_THAT(error({"actions", Type::kBlob, {0}}), HasSubstr("bfloat16"));
}

}  // namespace
}  // namespace leash::models
