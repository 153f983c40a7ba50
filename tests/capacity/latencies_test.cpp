#include "lab/capacity/latencies/latencies.h"

#include <gmock/gmock.h>

#include <fstream>
#include <numeric>

#include "log/rig/files.h"

namespace leash::capacity {
namespace {

using namespace std::string_literals;
using testing::DoubleEq;
using testing::ElementsAre;
using testing::HasSubstr;

struct Saved {
  std::string text;
  std::string unit;
  std::string column;
};

Result<Measured> measured(const Saved& saved) {
  const log::rig::ScratchFolder folder;
  std::ofstream(folder.path() / "calls.csv", std::ios::binary) << saved.text;
  return read_latencies({folder.path() / "calls.csv", saved.column, saved.unit});
}

Result<std::vector<double>> read(const Saved& saved) {
  return measured(saved).map([](const Measured& all) { return all.latencies_ms; });
}

std::string utf16(std::u16string_view text, bool low_first) {
  std::string bytes;
  for (const char16_t unit : text) {
    bytes += static_cast<char>(low_first ? unit : unit >> 8);
    bytes += static_cast<char>(low_first ? unit >> 8 : unit);
  }
  return bytes;
}

TEST(Latencies, ReadAlikeHoweverTheyWereSaved) {
  for (const Saved& saved : std::vector<Saved>{
           {"1250\n310.5\n", "ms"},
           {"# from Monday, line 2\n\n  1.25 \r\n\r\n3.105e-1", "s"},
           {"1250\r310.5\r", "ms"},
           {"1.25s\n310.5 ms\n"},
           {"\xef\xbb\xbflatency_ms\r\n1250\r\n310.5\r\n"},
           {"latencyMs\n1250\nlatencyMs\n310.5\n"},
           {"Latency (ms)\n1,250.0\n310,5\n"},
           {utf16(u"\ufeffid\tLatenz [µs]\r\n1\t1250000\r\n2\t310500\r\n", true)},
           {utf16(u"\ufeff1250\n310.5\n", false), "ms"},
           {"Zeit;Dauer, gemessen (s)\n08:00;1,250\n08:01;0,3105\n;\n"},
           {"timestamp_ms,note,elapsed\n17,\"a, \"\"b\"\"\nc\",\"1,250\"\n18,5\" disk,310.5,\n",
            "ms"},
           {",duration_ns\n0,1250000000\n1,310500000\n", "ns"},
           {"queue_ms, infer_ms\n1, 1250\n2, 310.5\n", "", "Infer_ms"},
           {"call,latency_ms\n1,1250\n2,310.5\nTotal,1560.5\n"},
           {"call;ms\n1;1250\nMonday Total;1250\n2;310,5\n;\nAverage:;780,25\nSUMME;1560,5\n"},
           {"ms,note\n1250,\n310.5,\n1560.5,Grand total\n"},
           {"ms\n1250\n310.5\nTotal: 1560.5\n"},
           {"\xef\xbb\xbfsep=,\r\nid,latency_ms\r\n1,1250\r\n2,310.5\r\n"},
           {"\"sep=|\"\nnote|ms\na;b|1250\nc|310.5\n"},
           {"sep=;\nms\n1250\n310,5\n"},
           {"Latency of the pool, Monday\n\nid;latency_ms\n1;1250\n2;310,5\n"},
           {"Latency in s,,\nExported on Monday,,\nid,robot,ms\n1,a,1250\n2,b,310.5\n"},
           {"Model latency in s\nlatency_ms\n1250\n310.5\n"},
           {"Calls\n1250\n310.5\n", "ms"},
           {"Calls\na,1250\nb,310.5\n", "ms", "2"},
           {"call,ms\n#1,1250\n#2,310.5\n"},
           {"id;ms\na;1250,000\nb;310,500\n"},
           {"call,ms\n1,1250\nMean,1250\ncall,ms\n2,310.5\nMean,310.5\n"},
           {"call,ms\n1,1250\n2,310.5\nSum,1560.5\nAverage,780.25\nCount,2\nStDev,664\n"},
           {"startTimeMs,tookMs\n20,1250\n30,310.5\n"},
           {"id,rttMs\n20,1250\n30,310.5\n"},
           {"a,1250\nb,310.5\n", "ms", "2"}}) {
    const Result<std::vector<double>> ms = read(saved);
    ASSERT_TRUE(ms) << saved.text << ms.error().message;
    EXPECT_THAT(*ms, ElementsAre(DoubleEq(310.5), DoubleEq(1250))) << saved.text;
  }
}

TEST(Latencies, AreNeverGuessedOrSkipped) {
  for (const auto& [saved, words] : std::vector<std::pair<Saved, std::string>>{
           {{"350\n"}, "calls.csv:1: nothing says what unit"},
           {{"latency_s\n0.35\n", "ms"}, "another unit than --unit ms"},
           {{"ms\r\n350\r\n\r\ntimeout\r\n"}, "calls.csv:4: \"timeout\" is no time"},
           {{"ms\n350\nnan\n"}, "calls.csv:3: \"nan\" is no time"},
           {{"ms\ntimeout after 5 s\n350\n"}, "calls.csv:2: \"timeout after 5 s\" is no time"},
           {{"took\nfailed\n350\n", "ms"}, "calls.csv:2: \"failed\" is no time"},
           {{"id,ms\nx,failed\ny,350\n"}, "calls.csv:2: \"failed\" is no time"},
           {{"nan\n350\n", "ms"}, "calls.csv:1: \"nan\" is no time"},
           {{"id,ms\n1,350\n2,\n"}, "calls.csv:3: \"\" is no time"},
           {{"id,ms\n1,350\n2\n"}, "calls.csv:3: \"\" is no time"},
           {{"id,ms\n1,350,5\n"}, "calls.csv:2: this row has more cells"},
           {{"id,ms,note\n1,350,\"open\n2,900,x\n"}, "calls.csv:2: a quote"},
           {{"ms\n350 fortnights\n"}, "is no time"},
           {{"ms\n1,250\n"}, "thousands or decimals"},
           {{"id;ms\na;1.250\nb;310,5\n"}, "calls.csv:3: beside decimal commas"},
           {{"id;ms\na;134\nb;1.250\n"}, "calls.csv:3: the mark in \"1.250\""},
           {{"id;ms\na;1,250\nb;1,300\n"}, "calls.csv:2: the mark in \"1,250\""},
           {{"ms\n134\n12.500\n"}, "thousands or decimals"},
           {{"timeout\n200\ntimeout\n", "ms"}, "calls.csv:1: \"timeout\" is no time"},
           {{"dropped\n200\ndropped\n", "ms"}, "calls.csv:3: \"dropped\" is no time"},
           {{"ms\n200\n\"\"\n"}, "calls.csv:3: \"\" is no time"},
           {{"ms\n200\n#N/A\n"}, "calls.csv:3: \"#N/A\" is no time"},
           {{"#DIV/0!\n200\n", "ms"}, "calls.csv:1: \"#DIV/0!\" is no time"},
           {{"batch,ms\n1,70\n8,150\n128,1600\n"}, "calls.csv:4: a batch size must"},
           {{"frames,ms\n1,70\n,150\n"}, "calls.csv:3: a batch size must"},
           {{"ms\n-1\n"}, "-1 ms is not from"},
           {{"1767225600\n", "s"}, "are the column and the unit right"},
           {{"queue_ms,infer_ms\n1,350\n"}, "--column with one of: queue_ms, infer_ms"},
           {{"ms\n350\n", "", "took"}, "--column with one of: ms"},
           {{"1,350\n", "ms"}, "--column with a number from 1 to 2"},
           {{"latency_ms\n"}, "holds no latencies"},
           {{""}, "holds no latencies"},
           {{"PK\3\4\0\0"s}, "not text"},
           {{"ms\n" + std::string(1'000'000, '9') + ",000\n"}, "is no time"}}) {
    const Result<std::vector<double>> ms = read(saved);
    ASSERT_FALSE(ms) << words;
    EXPECT_THAT(ms.error().message, HasSubstr(words));
  }
  EXPECT_THAT(read_latencies({"absent.csv"}).error().message, HasSubstr("cannot read"));
}

TEST(Latencies, AreRefusedIfTheTableHasAnotherReading) {
  for (const auto& [text, words] : std::vector<std::pair<std::string, std::string>>{
           {"inference_ms,network_latency_ms\n350,3\n", "--column with one of"},
           {"elapsed_s,infer_ms\n1,350\n", "--column with one of"},
           {"step,time,timeout_ms\n1,350 ms,5000\n", "--column with one of"},
           {"latency_ms,count\n25,0\n350,190\n", "\"count\" says that a row is not one call"},
           {"Percentile;ms\n50;300\n99;900\n", "a row is not one call"},
           {"stat,ms\n50%,300\n99%,900\n", "a row is not one call"},
           {"330,5 ms\n331,5 ms\n", "If the comma is a decimal mark"},
           {"gpu,ms\nA100,150\nH100,140\nP100,380\nP40,440\n", ":4: \"P100\" reads like a summary"},
           {"batch,ms\n1,207\n2,205\n3,208\n", "head it batch_size"}}) {
    const Result<Measured> calls = measured({text});
    EXPECT_THAT(calls ? "it was read" : calls.error().message, HasSubstr(words)) << text;
  }
}

TEST(Latencies, NameTheColumnsOfNumbersThatTheyDidNotUse) {
  EXPECT_THAT(measured({"ms,host,n,count\n350,a,190,1\n", "", "ms"}).value().remarks,
              ElementsAre("Each row was taken as one call, and the column \"ms\" as its time. "
                          "Not used: \"n\", \"count\"."));
}

TEST(Latencies, QuotedCommasThatMayBeDecimalAreNotTakenForThousands) {
  for (const char* text : {"id,ms\n1,\"2,627\"\n2,\"199,3\"\n", "id,ms\n1,\"200,627\"\n"}) {
    const Result<std::vector<double>> ms = read({text});
    ASSERT_FALSE(ms) << text;
    EXPECT_THAT(ms.error().message, HasSubstr(":2: the mark in"));
  }
}

TEST(Latencies, LeaveOutASumThatHasNoLabel) {
  EXPECT_THAT(read({"ms\n300\n310\n320\n330\n1260\n"}).value(), ElementsAre(300, 310, 320, 330));
  EXPECT_THAT(read({"ms\n300\n310\n320\n330\n1300\n"}).value(), testing::Contains(1300));
}

TEST(Latencies, KeepCallsWhoseLabelsReadLikeTotals) {
  for (const std::string label : {"P100", "p99", "count the boxes", "max", "total recall"}) {
    const Measured calls =
        measured({fmt::format("on,ms\nT4,200\n{0},900\nT4,200\n{0},900\n", label)}).value();
    EXPECT_THAT(calls.latencies_ms, ElementsAre(200, 200, 900, 900)) << label;
    EXPECT_THAT(calls.remarks, testing::IsEmpty()) << label;
    const std::string last = fmt::format("on,ms\nT4,200\n{0},900\n{0},900\n{0},900\n", label);
    EXPECT_THAT(read({last}).value(), ElementsAre(200, 900, 900, 900)) << label;
  }
}

TEST(Latencies, SayWhatTheyLeftOut) {
  const auto remarks = [](const Saved& saved) { return measured(saved).value().remarks; };
  EXPECT_THAT(remarks({"on,ms\na,200\nb,300\nTotal,500\np99,300\n"}),
              ElementsAre(HasSubstr("2 rows, from line 4")));
  EXPECT_THAT(remarks({"ms\n300\n310\n320\n330\n1260\n"}),
              ElementsAre(HasSubstr("1 row, from line 6")));
  EXPECT_THAT(remarks({"dropped\n300\n", "ms"}), ElementsAre(HasSubstr("\"dropped\" on line 1")));
  EXPECT_THAT(remarks({"batch,ms\n0,80\n1,90\n1,90\n"}),
              ElementsAre(HasSubstr("number the batches")));
}

TEST(Latencies, OfBatchesGiveACurveAndTheSpreadOfOneFrame) {
  const Measured calls = measured({"batch_size,ms\n1,70\n4,100\n1,70\n4,200\n4,100\n"}).value();
  EXPECT_THAT(calls.curve_ms, ElementsAre(70, DoubleEq(80), DoubleEq(90), 100));
  EXPECT_THAT(calls.latencies_ms, ElementsAre(70, 70, 70, 70, 140));

  const Measured table = measured({"Batch;Latency (ms)\n2;80\n3;90\n"}).value();
  EXPECT_THAT(table.curve_ms, ElementsAre(70, 80, 90));
  EXPECT_THAT(table.latencies_ms, testing::IsEmpty());

  EXPECT_THAT(measured({"batch,ms\n64,80\n65,90\n"})->curve_ms, testing::IsEmpty());
  EXPECT_FALSE(measured({"batch size,ms\n64,80\n65,90\n"}));
  EXPECT_FALSE(measured({"batch size,ms\n8,80\n8,90\n"}));
}

TEST(Latencies, KeepTheirMeanAndTheirSharesWhenCondensed) {
  std::vector<double> ms(1500, 300);
  std::fill(ms.begin() + 1200, ms.end(), 600);
  ms.back() = 60'000;
  const std::vector<double> few = condensed(ms);
  ASSERT_EQ(few.size(), 1000);
  EXPECT_EQ(std::ranges::count(few, 300), 800);
  EXPECT_NEAR(std::reduce(few.begin(), few.end()) / 1000, std::reduce(ms.begin(), ms.end()) / 1500,
              0.01);
  EXPECT_THAT(condensed({1, 2}), ElementsAre(1, 2));
}

}  // namespace
}  // namespace leash::capacity
