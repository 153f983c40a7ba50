#include "wire/transport/channel.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/random.h"
#include "wire/transport/datagram.h"

namespace leash::wire {
namespace {

using Datagrams = std::vector<std::string>;

class Channels : public testing::Test, Network {
 protected:
  Envelope frame(std::size_t bytes) {
    std::string observation(bytes, '\0');
    std::ranges::generate(observation, [&] { return static_cast<char>(random()); });
    Envelope message;
    message.mutable_frame()->set_observation(observation);
    return message;
  }

  Datagrams cut(Channel& from, const Envelope& message) {
    from.send(message);
    return std::exchange(sent_, {});
  }

  // The messages that come out, serialized.
  static std::vector<std::string> feed(Channel& to, const Datagrams& datagrams) {
    std::vector<std::string> messages;
    Envelope message;
    for (const std::string& datagram : datagrams) {
      const Channel::Received received = to.receive({}, datagram, message);
      EXPECT_NE(received, Channel::Received::kMalformed);
      if (received == Channel::Received::kMessage) messages.push_back(message.SerializeAsString());
    }
    return messages;
  }

  Datagrams lose(Datagrams datagrams, double share) {
    std::erase_if(datagrams, [&](const std::string&) { return random.chance(share); });
    return datagrams;
  }

  // Small messages go both ways, so that the robot hears what the relay has measured.
  void chat(int rounds, double loss) {
    for (int round = 0; round < rounds; ++round) {
      feed(relay, lose(cut(robot, frame(10)), loss));
      feed(robot, cut(relay, frame(10)));
    }
  }

  Random random{1};
  int incomplete = 0;
  Channel robot{*this, LinkId{1}};
  Channel relay{*this, LinkId{2}};

 private:
  LinkId dial(const std::string& /*address*/) override { return {}; }
  void count_incomplete() override { ++incomplete; }
  void close(LinkId /*link*/) override {}
  void send(LinkId /*link*/, std::string_view bytes) override {
    for (std::size_t at = 0; at < bytes.size(); at += kMaxDatagramBytes) {
      sent_.emplace_back(bytes.substr(at, kMaxDatagramBytes));
    }
  }

  Datagrams sent_;
};

TEST_F(Channels, EverySizeAroundAPieceBoundaryArrives) {
  for (const double loss : {0.0, 0.05}) {
    chat(1000, loss);
    for (const std::size_t pieces : {1, 2, 128, 256}) {
      for (std::size_t size = pieces * kPieceBytes - 12; size < pieces * kPieceBytes + 8; ++size) {
        const Envelope message = frame(size);
        ASSERT_TRUE(feed(relay, cut(robot, message)) == std::vector{message.SerializeAsString()})
            << size;
      }
    }
  }
}

TEST_F(Channels, ShuffledAndDoubledPiecesGiveEachMessageOnce) {
  chat(1000, 0.02);
  for (int round = 0; round < 100; ++round) {
    Datagrams datagrams;
    std::vector<std::string> messages;
    for (int i = 0; i < 3; ++i) {
      const Envelope message = frame(2000 + random() % 40'000);
      messages.push_back(message.SerializeAsString());
      for (const std::string& datagram : cut(robot, message)) {
        datagrams.insert(datagrams.end(), 2, datagram);
      }
    }
    std::ranges::shuffle(datagrams, random);
    ASSERT_TRUE(std::ranges::is_permutation(feed(relay, datagrams), messages));
  }
}

TEST_F(Channels, EachMessageThatIsGivenUpIsCounted) {
  feed(relay, cut(robot, frame(5000)));
  for (int i = 0; i < 5; ++i) feed(relay, {cut(robot, frame(5000)).front()});
  EXPECT_EQ(incomplete, 0);
  chat(2000, 0);
  EXPECT_EQ(incomplete, 5);
  feed(relay, {cut(robot, frame(5000)).front()});
  Intake intake;
  relay.describe(Instant(4s), intake);
  EXPECT_EQ(incomplete, 6);
  EXPECT_EQ(intake.cut_short(), 6);
}

TEST_F(Channels, UnfinishedMessagesHoldNoMoreThanAFewOfTheLargest) {
  const Layout layout{.message_bytes = kMaxMessageBytes, .in_parts = true};
  for (Sequence number = 0; number < 20; ++number) {
    const Part part{{.layout = layout, .number = number, .wants_receipt = true}, "x"};
    robot.send({&part, 1});
    feed(relay, {cut(robot, {}).front()});
    cut(relay, {});
  }
  EXPECT_EQ(incomplete, 16);
}

TEST_F(Channels, EveryRowOfABatchArrivesThoughTheirEndsComeFirst) {
  Datagrams datagrams;
  for (int row = 0; row < 16; ++row) {
    for (const std::string& datagram : cut(robot, frame(5000))) datagrams.push_back(datagram);
  }
  std::ranges::stable_sort(datagrams, {}, &std::string::size);
  EXPECT_EQ(feed(relay, datagrams).size(), 16U);
}

TEST_F(Channels, ACleanLinkCarriesNoParity) {
  chat(1000, 0);
  const Datagrams datagrams = cut(robot, frame(24'000));
  EXPECT_EQ(datagrams.size(), 21U);
  EXPECT_TRUE(feed(relay, {datagrams.begin() + 1, datagrams.end()}).empty());
}

TEST_F(Channels, ParityFollowsTheLossThatTheFarEndMeasures) {
  chat(5000, 0.02);
  EXPECT_NEAR(robot.outbound_loss(), 0.02, 0.01);
  EXPECT_GT(cut(robot, frame(24'000)).size(), 21U);
  chat(10'000, 0);
  EXPECT_EQ(cut(robot, frame(24'000)).size(), 21U);
}

TEST_F(Channels, AnOutageIsNotTakenForLoss) {
  chat(500, 0);
  chat(100, 1);
  chat(500, 0);
  EXPECT_EQ(robot.outbound_loss(), 0);
}

TEST_F(Channels, NearlyEveryFrameSurvivesTwoPercentLoss) {
  chat(500, 0.02);
  // So many that chance cannot carry the share across the limit.
  const int frames = 1500;
  for (const std::size_t bytes : {24'000UL, kMaxImageBytes}) {
    const Envelope message = frame(bytes);
    const std::string whole = message.SerializeAsString();
    int arrived = 0;
    for (int i = 0; i < frames; ++i) {
      for (const std::string& got : feed(relay, lose(cut(robot, message), 0.02))) {
        ASSERT_TRUE(got == whole);
        ++arrived;
      }
      chat(1, 0.02);
    }
    EXPECT_GE(arrived, frames * 97 / 100) << bytes;
  }
}

TEST_F(Channels, SequenceNumbersWrapAround) {
  const Envelope message = frame(24'000);
  Sequence next = 0;
  for (const Sequence first : {0x7000'0000U, 0xe000'0000U, 0xffff'fff8U}) {
    Datagrams datagrams = cut(robot, message);
    next = first;
    for (std::string& datagram : datagrams) {
      Header header = read_header(datagram).value();
      header.sequence = next++;
      write_header(header, datagram.data());
    }
    EXPECT_EQ(feed(relay, datagrams).size(), 1U);
  }
  EXPECT_EQ(next, 13U);
}

TEST_F(Channels, AMessageOverTheLimitIsNotSent) {
  EXPECT_TRUE(cut(robot, frame(kMaxMessageBytes)).empty());
  EXPECT_EQ(feed(relay, cut(robot, frame(kMaxImageBytes))).size(), 1U);
}

TEST_F(Channels, APieceThatContradictsItsHeaderIsMalformed) {
  const std::string piece = cut(robot, frame(24'000)).front();
  const auto with = [&](auto change) {
    std::string changed = piece;
    Header header = read_header(changed).value();
    change(header.piece.value());
    write_header(header, changed.data());
    return changed;
  };
  Envelope message;
  for (const std::string& datagram : {
           std::string(),
           piece.substr(0, piece.size() - 1),
           piece + "x",
           with([](Piece& p) { p.index = 21; }),
           with([](Piece& p) { p.layout.message_bytes = kMaxMessageBytes + 1; }),
           with([](Piece& p) { p.layout.message_bytes = 0; }),
           with([](Piece& p) { p.layout.parity_per_group = kMaxParityBlocks + 1; }),
       }) {
    EXPECT_EQ(relay.receive({}, datagram, message), Channel::Received::kMalformed);
  }
}

TEST(Checksum, IsCrc32c) { EXPECT_EQ(checksum("123456789"), 0xe3069283); }

TEST(Arrivals, BurstsThatAreOvertakenWholeDoNotHideLightLoss) {
  constexpr Sequence kRow = 60;
  Arrivals arrivals;
  for (Sequence row = 0; row < 200; ++row) {
    const Sequence first = (row ^ 1) * kRow;
    for (Sequence sequence = first; sequence < first + kRow; ++sequence) {
      if (sequence % 499 != 30) arrivals.note(sequence);
    }
    ASSERT_TRUE(row < 50 || arrivals.loss() > 0) << row;
  }
}

}  // namespace
}  // namespace leash::wire
