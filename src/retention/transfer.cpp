#include "retention/transfer.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <memory>

#include "base/try.h"
#include "log/segment.h"

namespace leash::retention {
namespace {

// The variant that an open copy of this name would have, or none.
std::string open_variant_of(std::string_view name) {
  if (!log::is_open_copy(name)) return {};
  const std::string_view digest = name.substr(name.rfind('-') + 1, log::kDigestDigits);
  if (digest.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return std::string(log::kOpenVariant);
  }
  return fmt::format("{}-{}", log::kOpenVariant, digest);
}

}  // namespace

Request offer_of(const io::FileInfo& file, const std::string& sha256) {
  Request request;
  request.mutable_offer()->set_name(file.name);
  request.mutable_offer()->set_bytes(file.bytes);
  request.mutable_offer()->set_sha256(sha256);
  return request;
}

Result<> check_segment(const io::FileInfo& file) {
  const std::optional<log::Segment> segment = log::parse_segment(file);
  // A folder that an archive gave back has the open ones too.
  if (!segment ||
      file.name != log::segment_name(segment->number, segment->boot, open_variant_of(file.name))) {
    return fail("it is not named as a robot names its segments");
  }
  if (file.bytes > kMaxSegmentBytes) {
    return fail("its {} bytes are over the limit of {}", file.bytes, kMaxSegmentBytes);
  }
  return {};
}

Result<std::string> sha256_of(io::Disk& disk, const std::string& name) {
  const Checksum checksum = TRY(checksum_of(disk, name));
  if (checksum.bad_sector) return tl::unexpected(*checksum.bad_sector);
  return checksum.sha256;
}

std::string sha256_of(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

Result<Checksum> checksum_of(io::Disk& disk, const std::string& name) {
  constexpr std::size_t kReadBytes = 64 * 1024;
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> hash(EVP_MD_CTX_new(),
                                                                     EVP_MD_CTX_free);
  bool ok = hash && EVP_DigestInit(hash.get(), EVP_sha256()) == 1;
  std::optional<Error> bad_sector;
  for (std::uint64_t offset = 0; ok; offset += kReadBytes) {
    const log::Salvaged read = TRY(log::salvage(disk, name, offset, kReadBytes));
    if (read.bad_sector) bad_sector = read.bad_sector;
    const std::string& bytes = read.bytes;
    ok = EVP_DigestUpdate(hash.get(), bytes.data(), bytes.size()) == 1;
    if (bytes.size() < kReadBytes) break;
  }
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  auto* const out = reinterpret_cast<unsigned char*>(digest.data());
  if (!ok || EVP_DigestFinal(hash.get(), out, nullptr) != 1) return fail("SHA-256 failed");
  return Checksum{digest, bad_sector};
}

}  // namespace leash::retention
