// A camera's frame on its way through the robot and the server to a model.
#include <gmock/gmock.h>

#include "jpeg/frame_filter.h"
#include "models/images/photographs.h"
#include "models/inputs/image.h"

namespace leash::models {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

const std::string kEnd = "\xff\xd9";
constexpr std::size_t kBufferBytes = 614'400;

const std::vector<Shot> kKinds{{},
                               {.down = 2},
                               {.across = 1},
                               {.across = 4, .down = 2},
                               {.width = 33, .height = 17, .down = 2},
                               {.restart_rows = 1},
                               {.grey = true},
                               {.optimised = true},
                               {.flat_rows = 50},
                               {.progressive = true}};

Result<std::string> pixels(const std::string& jpeg) {
  return decode_jpeg(jpeg, 40, 30, Fit::kStretch);
}
// By either kind of input.
bool reaches_a_model(const std::string& jpeg) { return pixels(jpeg) || checked_jpeg(jpeg); }

const jpeg::FrameFilter kRendered(jpeg::Camera::kRendered);
const jpeg::FrameFilter kSensor(jpeg::Camera::kSensor);

Result<std::string> as_sent(std::string frame, jpeg::FrameFilter filter = kRendered) {
  return filter.clean(frame).map([&](bool) { return frame; });
}
bool passes_robot_and_server(const std::string& frame,
                             const jpeg::FrameFilter& filter = kRendered) {
  return as_sent(frame, filter).map(reaches_a_model).value_or(false);
}

std::string open_ended(const std::string& jpeg) { return jpeg.substr(0, jpeg.size() - 2); }
std::string closed(const std::string& bytes) { return bytes + kEnd; }
std::size_t first_scan(const std::string& jpeg) { return jpeg.find("\xff\xda"); }

std::string noise(std::size_t size) {
  Random random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

std::string replace_all(std::string text, const std::string& from, const std::string& to) {
  for (std::size_t at = text.find(from); at != std::string::npos;
       at = text.find(from, at + to.size())) {
    text.replace(at, from.size(), to);
  }
  return text;
}

// `jpeg` up to `cut`, and from there to its own size the bytes of `old`.
std::string torn(const std::string& jpeg, std::size_t cut, std::string old) {
  old.resize(jpeg.size() - 2, '\0');
  return jpeg.substr(0, cut) + old.substr(cut) + kEnd;
}

TEST(Images, NoPartOfAJpegThatIsFilledUpOrCutShortReachesAModel) {
  for (const Shot& shot : kKinds) {
    const std::string jpeg = photograph(shot);
    ASSERT_EQ(checked_jpeg(jpeg), jpeg);
    for (std::size_t cut = first_scan(jpeg) + 14; cut + 40 < jpeg.size(); cut += 37) {
      const std::string half = jpeg.substr(0, cut);
      for (const std::string& frame :
           {half, half + kEnd, torn(jpeg, cut, ""), torn(jpeg, cut, std::string(jpeg.size(), 'U')),
            closed(half + std::string(100'000, '\0'))}) {
        EXPECT_FALSE(reaches_a_model(frame) || passes_robot_and_server(frame))
            << "kind " << &shot - kKinds.data() << " cut at " << cut << " of " << jpeg.size()
            << " in " << frame.size();
      }
    }
  }
}

TEST(Images, NoJpegThatEndsInAnEarlierFramesBytesReachesAModel) {
  for (Shot shot : {Shot{}, Shot{.down = 2}, Shot{.restart_rows = 1}, Shot{.grey = true}}) {
    jpeg::FrameFilter filter = kSensor;
    std::vector<std::string> earlier;
    for (shot.seed = 1; shot.seed <= 6; ++shot.seed) {
      std::string jpeg = photograph(shot);
      for (const std::string& old : earlier) {
        for (const std::size_t cut : {jpeg.size() / 3, jpeg.size() / 2, jpeg.size() * 4 / 5}) {
          EXPECT_FALSE(passes_robot_and_server(torn(jpeg, cut, old), filter)) << cut;
          EXPECT_FALSE(passes_robot_and_server(jpeg.substr(0, cut) + old.substr(cut), filter));
        }
      }
      ASSERT_TRUE(filter.clean(jpeg));
      earlier.push_back(jpeg);
    }
  }
}

TEST(Images, AnEarlierFramesBytesAreFoundAboveAPlainBottomAndInTheMiddle) {
  const std::string old = photograph({.restart_rows = 1});
  const std::string fresh = photograph({.seed = 2, .restart_rows = 1});
  std::string patched = fresh;
  patched.replace(old.size() / 2, 512, old, old.size() / 2, 512);
  const Shot dark{.width = 640, .height = 240, .flat_rows = 120};
  const std::string dark_old = photograph(dark);
  const std::string dark_fresh =
      photograph({.width = 640, .height = 240, .seed = 2, .flat_rows = 120});
  const std::size_t cut = dark_old.size() / 2;
  for (auto [before, spliced, whole] :
       {std::tuple{old, patched, photograph({.seed = 3, .restart_rows = 1})},
        {dark_old, dark_fresh.substr(0, cut) + dark_old.substr(cut), dark_fresh}}) {
    jpeg::FrameFilter filter = kSensor;
    ASSERT_TRUE(filter.clean(before));
    const Result<bool> cleaned = filter.clean(spliced);
    ASSERT_FALSE(cleaned);
    EXPECT_THAT(cleaned.error().message, testing::HasSubstr("an earlier frame"));
    EXPECT_TRUE(filter.clean(whole));
  }
}

TEST(Images, ATornFrameIsRefusedHoweverOftenItComes) {
  const std::string old = photograph();
  const auto ending_in_old = [&](std::uint64_t seed) {
    return photograph({.seed = seed}).substr(0, old.size() / 2) + old.substr(old.size() / 2);
  };
  for (const bool stands_still : {true, false}) {
    jpeg::FrameFilter filter = kSensor;
    std::string frame = old;
    ASSERT_TRUE(filter.clean(frame));
    int taken = 0;
    for (std::uint64_t seed = 2; seed < 22; ++seed) {
      frame = ending_in_old(stands_still ? 2 : seed);
      taken += filter.clean(frame) ? 1 : 0;
    }
    EXPECT_EQ(taken, 0);
  }
}

// With no noise, and a deck that stays at the bottom of the picture.
std::string rendered(int step) {
  std::string rgb;
  Random deck(1);
  for (int y = 0; y < 64; ++y) {
    for (int x = 0; x < 3 * 96; ++x) {
      const double scene = 128 + 90 * std::sin(x * 0.1 + step * 0.37) * std::cos(y * 0.4);
      rgb += static_cast<char>(std::lround(y < 32 ? scene : deck.uniform(0, 255)));
    }
  }
  return compress(rgb, {.width = 96, .height = 64});
}

int taken_of(int copies, const std::string& frame, jpeg::FrameFilter& filter) {
  int taken = 0;
  for (; copies > 0; --copies) {
    std::string copy = frame;
    taken += filter.clean(copy) ? 1 : 0;
  }
  return taken;
}

TEST(Images, NoWholeFrameOfARenderedCameraIsRefused) {
  jpeg::FrameFilter filter = kRendered;
  for (int step = 0; step < 5000; ++step) ASSERT_EQ(taken_of(2, rendered(step), filter), 2);
}

TEST(Images, ASensorThatIsStuckFromItsFirstFrameGivesNone) {
  for (const std::string& stuck : {photograph(), photograph({.flat_rows = 120}), "no JPEG"s}) {
    jpeg::FrameFilter filter = kSensor;
    std::string frame = stuck;
    EXPECT_EQ(filter.clean(frame), false);
    EXPECT_EQ(taken_of(3000, stuck, filter), 0);
    for (std::uint64_t seed = 2; seed <= 33; ++seed) {
      frame = photograph({.seed = seed});
      EXPECT_EQ(filter.clean(frame), seed == 33);
    }
  }
}

TEST(Images, ASensorThatGoesRoundItsOldBuffersGivesNone) {
  jpeg::FrameFilter filter = kSensor;
  for (const int expected : {1, 0, 0}) {
    for (std::uint64_t seed = 1; seed <= 64; ++seed) {
      ASSERT_EQ(taken_of(1, photograph({.seed = seed}), filter), expected);
    }
  }
}

TEST(Images, AStuckPictureIsKnownUnderANewHeaderOrADrawnClock) {
  for (const Shot& shot : {Shot{}, Shot{.down = 2}, Shot{.restart_rows = 1}}) {
    jpeg::FrameFilter filter = kSensor;
    const std::string rgb = noise(std::size_t{3} * shot.width * shot.height);
    const std::string stuck = compress(rgb, shot);
    ASSERT_EQ(taken_of(1, stuck, filter), 1);
    for (int second = 1; second <= 40; ++second) {
      const std::string comment = "\xff\xfe\0"s + static_cast<char>(second + 2) + noise(second);
      EXPECT_FALSE(as_sent(std::string(stuck).insert(2, comment), filter));
      const std::string clock = noise(600 + second);
      EXPECT_FALSE(as_sent(compress(clock + rgb.substr(clock.size()), shot), filter)) << second;
    }
  }
}

TEST(Images, OldBuffersAreKnownWhereverClocksAreDrawnButABannerIsNoRepeat) {
  for (Shot shot : {Shot{}, Shot{.down = 2}, Shot{.restart_rows = 1}}) {
    shot.width = 320;
    shot.height = 240;
    const std::size_t size = std::size_t{3} * shot.width * shot.height;
    const std::string banner = noise(size / 15);
    const auto buffer = [&](int number, int second) {
      std::string rgb = noise(size + number).substr(0, size - banner.size()) + banner;
      const std::string clock = noise(600 + second);
      for (const std::size_t at : {size * 0, size / 2}) rgb.replace(at, clock.size(), clock);
      return compress(rgb, shot);
    };
    jpeg::FrameFilter filter = kSensor;
    for (int second = 0; second < 60; ++second) {
      EXPECT_EQ(taken_of(1, buffer(second % 20, second), filter), second < 20 ? 1 : 0) << second;
    }
  }
}

TEST(Images, EveryFrameOfASoundSensorIsTakenThoughItsSceneStandsStill) {
  for (Shot shot : kKinds) {
    jpeg::FrameFilter filter = kSensor;
    for (shot.seed = 1; shot.seed <= 100; ++shot.seed) {
      ASSERT_EQ(taken_of(1, photograph(shot), filter), shot.progressive ? 0 : 1);
    }
  }
}

TEST(Images, ATornFrameThatTheCountPassesIsRefusedThoughItsCameraSticks) {
  for (const Shot& shot : {Shot{}, Shot{.down = 2}, Shot{.restart_rows = 1}}) {
    const std::string old = photograph(shot);
    Shot next = shot;
    next.seed = 2;
    const std::string fresh = photograph(next);
    int passed_the_count = 0;
    for (std::size_t cut = old.size() / 3; cut < old.size() * 4 / 5; cut += 17) {
      const std::string frame = fresh.substr(0, cut) + old.substr(cut);
      if (!reaches_a_model(frame)) continue;
      ++passed_the_count;
      jpeg::FrameFilter filter = kSensor;
      ASSERT_EQ(taken_of(1, photograph({.seed = 3}), filter) + taken_of(1, old, filter), 2);
      EXPECT_EQ(taken_of(100, frame, filter), 0) << cut;
    }
    EXPECT_GT(passed_the_count, 5);
  }
}

TEST(Images, AnOldStartOrASmallOldPatchIsFound) {
  jpeg::FrameFilter filter = kSensor;
  const Shot shot{.seed = 41};
  ASSERT_EQ(taken_of(1, photograph({.seed = 39}), filter), 1);
  const std::string old = photograph({.seed = 39});
  const std::string fresh = photograph(shot);
  const auto with_old = [&](std::size_t at, std::size_t size) {
    return std::string(fresh).replace(at, size, old, at, size);
  };
  for (const std::string& frame : {with_old(0, 2000), with_old(2001, 127), with_old(3030, 127)}) {
    EXPECT_FALSE(as_sent(frame, filter));
  }
  EXPECT_EQ(taken_of(100, with_old(0, 2000), filter), 0);
}

TEST(Images, AProgressiveJpegThatEndsInARunOfItsOwnIsWhole) {
  int runs = 0;
  for (int slope = 1; slope <= 60; ++slope) {
    std::string rgb;
    for (int i = 0; i < 3 * 160 * 120; ++i) rgb += static_cast<char>(i / 480 % 8 * slope / 2);
    const std::string jpeg = compress(rgb, {.progressive = true});
    runs += jpeg.find_last_not_of(jpeg.end()[-3], jpeg.size() - 3) + 12 < jpeg.size() ? 1 : 0;
    EXPECT_EQ(as_sent(jpeg).and_then(checked_jpeg), jpeg) << slope;
  }
  EXPECT_GT(runs, 0);
}

TEST(Images, TheServerAloneSeesTooManyBlocksOrTooFew) {
  const std::string jpeg = photograph();
  const std::string other = photograph({.seed = 2, .pan = 1});
  const std::size_t half = jpeg.size() / 2;
  for (std::size_t shift = 300; shift < 1500; shift += 7) {
    EXPECT_FALSE(reaches_a_model(jpeg.substr(0, half) + other.substr(half - shift))) << shift;
    EXPECT_FALSE(reaches_a_model(jpeg.substr(0, half) + other.substr(half + shift))) << shift;
  }
}

TEST(Images, ALargePictureIsCountedToo) {
  const std::string jpeg = photograph({.width = 800, .height = 600});
  ASSERT_GT(jpeg.size(), 100'000U);
  EXPECT_TRUE(pixels(jpeg));
  EXPECT_FALSE(pixels(std::string(jpeg).erase(jpeg.size() / 2, 3000)));
}

TEST(Images, AStillOrRenderedSceneIsNotTakenForAnEarlierFrame) {
  jpeg::FrameFilter filter = kRendered;
  std::string still = photograph();
  std::string with_a_clock = still;
  with_a_clock[first_scan(still) + 20] ^= 1;
  for (std::string frame : {still, still, with_a_clock, photograph({.flat_rows = 60}),
                            photograph({.seed = 2, .flat_rows = 60})}) {
    EXPECT_TRUE(filter.clean(frame));
  }
}

TEST(Images, AWholeJpegIsTakenWithAnyPaddingAndSentWithoutIt) {
  for (Shot shot : kKinds) {
    for (shot.seed = 1; shot.seed <= 4; ++shot.seed) {
      const std::string jpeg = photograph(shot);
      const std::string zeros(kBufferBytes - jpeg.size(), '\0');
      const std::string open = open_ended(jpeg);
      for (const std::string& frame :
           {jpeg + zeros, jpeg + noise(zeros.size()), jpeg + photograph({.pan = 1}), open,
            open + zeros, closed(open + zeros), closed(open + "\0\0\0"s),
            closed(open + std::string(zeros.size(), '\xff'))}) {
        EXPECT_EQ(pixels(frame), pixels(jpeg).value());
        const std::string sent = as_sent(frame).value();
        EXPECT_LE(sent.size(), jpeg.size() + 4);
        EXPECT_EQ(checked_jpeg(sent).and_then(pixels), pixels(jpeg).value());
      }
    }
  }
}

TEST(Images, AFlatPictureWhoseDataIsZerosIsWhole) {
  for (int width = 160; width < 256; width += 16) {
    EXPECT_TRUE(pixels(photograph({.width = width, .flat_rows = 120, .optimised = true})));
  }
}

TEST(Images, AWebcamsHabitsChangeNoPixel) {
  const std::string jpeg = photograph({.restart_rows = 1});
  const auto with = [&](std::size_t at, std::size_t size, const std::string& bytes) {
    return std::string(jpeg).replace(at, size, bytes);
  };
  const std::size_t tables = jpeg.find("\xff\xc4");
  const std::size_t frame = jpeg.find("\xff\xc0");
  const std::size_t scan = first_scan(jpeg);
  std::string stray = jpeg;
  for (char restart = '\xd0'; restart <= '\xd7'; ++restart) {
    stray = replace_all(stray, {'\xff', restart}, "\x3c\x91\x07\xff"s + restart);
  }
  std::string same_ids = jpeg;
  for (const std::size_t at : {frame + 13, frame + 16, scan + 7, scan + 9}) same_ids[at] = 1;
  for (const auto& [habit, bent] : std::initializer_list<std::pair<std::string, std::string>>{
           {"no Huffman tables", with(tables, jpeg.find("\xff\xdd") - tables, "")},
           {"AVI1 for JFIF", with(6, 4, "AVI1")},
           {"an unknown JFIF revision", with(11, 2, "\0\0"s)},
           {"a short JFIF header", with(4, 2, "\0\x08"s)},
           {"an empty segment", with(2, 0, "\xff\xe4\0\0"s)},
           {"a vendor's segment with markers in it", with(2, 0, "\xff\xe4\0\x06\xff\xd9\xff\xd8"s)},
           {"two start markers", with(0, 0, "\xff\xd8")},
           {"an abandoned start",
            "\xff\xd8\xff\xc4\0\4\0\1"s + with(tables, jpeg.find("\xff\xdd") - tables, "")},
           {"a USB header", with(0, 0, "\x0c\x8d\1\2\3\4\5\6\7\0\0\0"s)},
           {"zeros among the headers", with(scan, 0, std::string(300, '\0'))},
           {"fill bytes among the headers", with(scan, 0, std::string(300, '\xff'))},
           {"zeros for the scan's parameters", with(scan + 11, 3, "\0\0\0"s)},
           {"stray bytes before restarts", stray},
           {"stray bytes before the end", open_ended(jpeg) + "\x3c\x91" + kEnd},
           {"a restart before the end", open_ended(jpeg) + "\xff\xd6" + kEnd},
           {"one id for all components", same_ids}}) {
    EXPECT_EQ(as_sent(bent).and_then(pixels), pixels(jpeg).value()) << habit;
    EXPECT_EQ(checked_jpeg(bent).and_then(pixels), pixels(jpeg).value()) << habit;
    EXPECT_FALSE(reaches_a_model(torn(bent, bent.size() / 2, ""))) << habit;
  }
}

TEST(Images, ALostRestartIntervalIsNoticed) {
  std::string jpeg = photograph({.restart_rows = 1});
  const std::size_t from = jpeg.find("\xff\xd2");
  jpeg.erase(from, jpeg.find("\xff\xd3") - from);
  EXPECT_THAT(pixels(jpeg).error().message, HasSubstr("no whole JPEG"));
}

TEST(Images, ProgressiveAndGreyscaleJpegsDecodeToRgb) {
  const auto bright = [](const std::string& colour, bool grey, bool progressive) {
    std::string rgb;
    for (int i = 0; i < 33 * 17; ++i) rgb += colour;
    const Shot shot{.width = 33, .height = 17, .grey = grey, .progressive = progressive};
    std::string digits = decode_jpeg(compress(rgb, shot), 2, 1, Fit::kStretch).value();
    for (char& byte : digits) byte = static_cast<std::uint8_t>(byte) > 127 ? '1' : '0';
    return digits;
  };
  EXPECT_EQ(bright("\0\0\xff"s, false, true), "001001");
  EXPECT_EQ(bright("\xee\xee\xee", true, false), "111111");
  EXPECT_EQ(bright("\0\0\xff"s, true, true), "000000");
}

TEST(Images, AreTurnedAsExifSays) {
  // Stored as three patches over three: abc, def.
  std::string rgb;
  for (int y = 0; y < 32; ++y) {
    for (int x = 0; x < 48; ++x) rgb.append(3, static_cast<char>(20 + 40 * (y / 16 * 3 + x / 16)));
  }
  const std::string jpeg = compress(rgb, {.width = 48, .height = 32});
  const auto patches = [](const std::string& file, int across) {
    const std::string image = decode_jpeg(file, 8 * across, 48 / across, Fit::kPad).value();
    std::string letters;
    for (int patch = 0; patch < 6; ++patch) {
      const int middle = (patch / across * 8 + 4) * 8 * across + patch % across * 8 + 4;
      letters += static_cast<char>('a' + static_cast<std::uint8_t>(image[middle * 3]) / 40);
    }
    return letters;
  };
  const std::array kUpright{"abcdef", "abcdef", "cbafed", "fedcba", "defabc",
                            "adbecf", "daebfc", "fcebda", "cfbead", "abcdef"};
  for (char tag = 0; tag < 10; ++tag) {
    for (const std::string& tiff : {"MM\0*\0\0\0\x08\0\1\1\x12\0\3\0\0\0\1\0"s + tag + '\0',
                                    "II*\0\x08\0\0\0\1\0\x12\1\3\0\1\0\0\0"s + tag + "\0\0"s}) {
      const std::string file = std::string(jpeg).insert(
          2, "\xff\xe1\0\x22"s + "Exif\0\0"s + tiff + std::string(5, '\0'));
      const int across = tag >= 5 && tag <= 8 ? 2 : 3;
      EXPECT_EQ(patches(file, across), kUpright.at(tag)) << int{tag};
      const std::string passed = checked_jpeg(file).value();
      EXPECT_EQ(patches(passed, across), kUpright.at(tag)) << int{tag};
      EXPECT_EQ(passed.find("Exif") == std::string::npos, tag >= 2 && tag <= 8);
    }
  }
}

TEST(Images, BytesThatAreNoJpegAreLeftAloneButNeverDecoded) {
  for (const std::string& bytes : {""s, "\x89PNG"s, "\xff\xd8 a tag \xff\xd9"s}) {
    EXPECT_EQ(as_sent(bytes), bytes);
    EXPECT_EQ(checked_jpeg(bytes), bytes);
    EXPECT_EQ(pixels(bytes).error().message, "the image is no JPEG");
  }
}

}  // namespace
}  // namespace leash::models
