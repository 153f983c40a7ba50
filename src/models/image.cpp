#include "models/image.h"

#include <libyuv/convert_from_argb.h>
#include <libyuv/scale_argb.h>
#include <turbojpeg.h>

#include <algorithm>
#include <cassert>
#include <cstdint>
#include <memory>
#include <vector>

namespace leash::models {
namespace {

using Codec = std::unique_ptr<void, decltype(&tjDestroy)>;

struct Size {
  int width = 0;
  int height = 0;

  [[nodiscard]] std::size_t pixels() const { return static_cast<std::size_t>(width) * height; }
  bool operator==(const Size&) const = default;
};

// The largest size of `image`'s aspect ratio that fits in `box`.
Size fit_within(Size image, Size box) {
  if (image.width * box.height >= image.height * box.width) {
    return {box.width, std::max(1, image.height * box.width / image.width)};
  }
  return {std::max(1, image.width * box.height / image.height), box.height};
}

// A JPEG decodes at a half, a quarter or an eighth of its size for much less than the full cost.
Size smallest_covering(Size image, Size wanted) {
  for (int halvings = 0; halvings < 3; ++halvings) {
    const Size half{(image.width + 1) / 2, (image.height + 1) / 2};
    if (half.width < wanted.width || half.height < wanted.height) break;
    image = half;
  }
  return image;
}

// Many USB cameras pad their frames. Any other warning means that pixels are missing.
bool is_only_padding(const Codec& codec) {
  return tjGetErrorCode(codec.get()) == TJERR_WARNING &&
         std::string_view(tjGetErrorStr2(codec.get())).find("extraneous bytes") !=
             std::string_view::npos;
}

}  // namespace

Result<std::string> decode_jpeg(std::string_view jpeg, int width, int height, Fit fit) {
  const Codec codec(tjInitDecompress(), tjDestroy);
  const auto refuse = [&] { return fail("the image is no JPEG: {}", tjGetErrorStr2(codec.get())); };
  const auto* bytes = reinterpret_cast<const unsigned char*>(jpeg.data());
  Size image;
  int subsampling = 0;
  int colours = 0;
  if (tjDecompressHeader3(codec.get(), bytes, jpeg.size(), &image.width, &image.height,
                          &subsampling, &colours) != 0 &&
      !is_only_padding(codec)) {
    return refuse();
  }
  if (image.pixels() == 0 || std::max(image.width, image.height) > kMaxImageSide) {
    return fail("the image is {}x{}, and each side must be from 1 to {}", image.width, image.height,
                kMaxImageSide);
  }

  const Size target = fit == Fit::kPad ? fit_within(image, {width, height}) : Size{width, height};
  const Size decoded = smallest_covering(image, target);
  const auto decode_into = [&](std::uint8_t* pixels, int pitch, TJPF format) {
    return tjDecompress2(codec.get(), bytes, jpeg.size(), pixels, decoded.width, pitch,
                         decoded.height, format, TJFLAG_LIMITSCANS) == 0 ||
           is_only_padding(codec);
  };
  std::string rgb(Size{width, height}.pixels() * 3, '\0');
  auto* corner = reinterpret_cast<std::uint8_t*>(
      &rgb[((height - target.height) / 2 * width + (width - target.width) / 2) * 3]);
  if (decoded == target) {
    if (!decode_into(corner, width * 3, TJPF_RGB)) return refuse();
    return rgb;
  }

  // libyuv scales pixels of four bytes.
  std::vector<std::uint8_t> large(decoded.pixels() * 4);
  if (!decode_into(large.data(), decoded.width * 4, TJPF_RGBX)) return refuse();
  std::vector<std::uint8_t> small(target.pixels() * 4);
  libyuv::ARGBScale(large.data(), decoded.width * 4, decoded.width, decoded.height, small.data(),
                    target.width * 4, target.width, target.height, libyuv::kFilterBilinear);
  libyuv::ARGBToRGB24(small.data(), target.width * 4, corner, width * 3, target.width,
                      target.height);
  return rgb;
}

std::string encode_jpeg(std::string_view rgb, int width, int height) {
  constexpr int kQuality = 80;
  assert(rgb.size() == (Size{width, height}.pixels() * 3));
  const Codec codec(tjInitCompress(), tjDestroy);
  auto size = tjBufSize(width, height, TJSAMP_420);
  std::string jpeg(size, '\0');
  auto* bytes = reinterpret_cast<unsigned char*>(jpeg.data());
  const int status =
      tjCompress2(codec.get(), reinterpret_cast<const unsigned char*>(rgb.data()), width, 0, height,
                  TJPF_RGB, &bytes, &size, TJSAMP_420, kQuality, TJFLAG_NOREALLOC);
  assert(status == 0);
  jpeg.resize(size);
  return jpeg;
}

}  // namespace leash::models
