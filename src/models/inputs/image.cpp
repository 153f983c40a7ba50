#include "models/inputs/image.h"

#include <libexif/exif-data.h>
#include <libyuv/convert_from_argb.h>
#include <libyuv/rotate_argb.h>
#include <libyuv/scale_argb.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <future>
#include <memory>
#include <vector>

namespace leash::models {
namespace {

constexpr int kMaxHalvings = 3;

// How the stored pixels become upright: flipped top to bottom, and then turned clockwise.
struct Orientation {
  bool flipped = false;
  libyuv::RotationMode turn = libyuv::kRotate0;

  [[nodiscard]] bool is_upright() const { return !flipped && turn == libyuv::kRotate0; }
  [[nodiscard]] Size turned(Size size) const {
    return turn % libyuv::kRotate180 == 0 ? size : Size{size.height, size.width};
  }
};

Orientation orientation_of(const jpeg::Picture& picture) {
  using libyuv::kRotate0, libyuv::kRotate90, libyuv::kRotate180, libyuv::kRotate270;
  constexpr std::array<Orientation, 9> kByTag{{{},
                                               {},
                                               {true, kRotate180},
                                               {false, kRotate180},
                                               {true, kRotate0},
                                               {true, kRotate90},
                                               {false, kRotate90},
                                               {true, kRotate270},
                                               {false, kRotate270}}};
  if (picture.exif.empty()) return {};
  const std::unique_ptr<ExifData, decltype(&exif_data_unref)> exif(
      exif_data_new_from_data(reinterpret_cast<const unsigned char*>(picture.exif.data()),
                              picture.exif.size()),
      exif_data_unref);
  const ExifEntry* entry = exif_content_get_entry(exif->ifd[EXIF_IFD_0], EXIF_TAG_ORIENTATION);
  if (entry == nullptr || entry->size < exif_format_get_size(entry->format)) return {};
  const ExifByteOrder order = exif_data_get_byte_order(exif.get());
  const ExifLong tag = entry->format == EXIF_FORMAT_SHORT  ? exif_get_short(entry->data, order)
                       : entry->format == EXIF_FORMAT_LONG ? exif_get_long(entry->data, order)
                                                           : 0;
  return tag < kByTag.size() ? kByTag[tag] : Orientation{};
}

// The largest size of `image`'s aspect ratio that fits in `box`.
Size fit_within(Size image, Size box) {
  if (image.width * box.height >= image.height * box.width) {
    return {box.width, std::max(1, image.height * box.width / image.width)};
  }
  return {std::max(1, image.width * box.height / image.height), box.height};
}

Size halved(Size size, int times) {
  return {((size.width - 1) >> times) + 1, ((size.height - 1) >> times) + 1};
}

// A JPEG decodes at a half, a quarter or an eighth of its size for much less than the full cost.
int halvings_to_cover(Size image, Size wanted) {
  for (int halvings = 0; halvings < kMaxHalvings; ++halvings) {
    const Size half = halved(image, halvings + 1);
    if (half.width < wanted.width || half.height < wanted.height) return halvings;
  }
  return kMaxHalvings;
}

Result<std::optional<jpeg::Picture>> find_picture(std::string_view bytes, jpeg::Effort effort) {
  Result<std::optional<jpeg::Picture>> found = jpeg::examine(bytes, effort);
  if (found && *found && std::max((*found)->width, (*found)->height) > kMaxImageSide) {
    return fail("the image is {}x{}, and each side must be from 1 to {}", (*found)->width,
                (*found)->height, kMaxImageSide);
  }
  return found;
}

Result<std::string> pixels_of(const jpeg::Picture& picture, Size box, Fit fit) {
  const Orientation orientation = orientation_of(picture);
  const Size stored{picture.width, picture.height};
  const Size target = fit == Fit::kPad ? fit_within(orientation.turned(stored), box) : box;
  const Size scaled = orientation.turned(target);
  const int halvings = halvings_to_cover(stored, scaled);
  const Size decoded = halved(stored, halvings);

  std::string rgb(box.pixels() * 3, '\0');
  auto* corner = reinterpret_cast<std::uint8_t*>(
      &rgb[((box.height - target.height) / 2 * box.width + (box.width - target.width) / 2) * 3]);
  if (decoded == target && orientation.is_upright()) {
    return decompress(picture, halvings, {corner, box.width * 3, 3}).map([&] {
      return std::move(rgb);
    });
  }

  // libyuv scales and turns pixels of four bytes.
  std::vector<std::uint8_t> large(decoded.pixels() * 4);
  return decompress(picture, halvings, {large.data(), decoded.width * 4, 4}).map([&] {
    std::vector<std::uint8_t> small(target.pixels() * 4);
    libyuv::ARGBScale(large.data(), decoded.width * 4, decoded.width, decoded.height, small.data(),
                      scaled.width * 4, scaled.width, scaled.height, libyuv::kFilterBilinear);
    if (!orientation.is_upright()) {
      large.resize(small.size());
      libyuv::ARGBRotate(small.data(), scaled.width * 4, large.data(), target.width * 4,
                         scaled.width, orientation.flipped ? -scaled.height : scaled.height,
                         orientation.turn);
      small.swap(large);
    }
    libyuv::ARGBToRGB24(small.data(), target.width * 4, corner, box.width * 3, target.width,
                        target.height);
    return std::move(rgb);
  });
}

}  // namespace

Result<std::string> decode_jpeg(std::string_view jpeg, int width, int height, Fit fit) {
  // From this size on, counting takes much longer than starting a thread for it.
  constexpr std::size_t kLargeBytes = 64 * 1024;
  auto counting = std::async(jpeg.size() < kLargeBytes ? std::launch::deferred : std::launch::async,
                             jpeg::examine, jpeg, jpeg::Effort::kCount);
  Result<std::string> rgb = find_picture(jpeg, jpeg::Effort::kCountIfPadded)
                                .and_then([&](const auto& picture) -> Result<std::string> {
                                  if (!picture) return fail("the image is no JPEG");
                                  return pixels_of(*picture, {width, height}, fit);
                                });
  return counting.get().and_then([&](auto&&) { return std::move(rgb); });
}

Result<std::string> checked_jpeg(std::string_view jpeg) {
  return find_picture(jpeg, jpeg::Effort::kCount)
      .and_then([&](const auto& picture) -> Result<std::string> {
        if (!picture) return std::string(jpeg);
        // Some decoders heed the orientation and some don't, so the model gets none to heed.
        if (const Orientation orientation = orientation_of(*picture); !orientation.is_upright()) {
          constexpr int kQuality = 95;
          const Size size = orientation.turned({picture->width, picture->height});
          return pixels_of(*picture, size, Fit::kStretch).map([&](const std::string& rgb) {
            return encode_jpeg(rgb, size.width, size.height, kQuality);
          });
        }
        if (!picture->progressive) return picture->file();
        return pixels_of(*picture, {1, 1}, Fit::kStretch).map([&](auto&&) {
          return picture->file();
        });
      });
}

}  // namespace leash::models
