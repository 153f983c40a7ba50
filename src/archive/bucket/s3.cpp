// A Bucket that speaks S3's protocol, through libcurl.
#include <curl/curl.h>
#include <openssl/evp.h>

#include <atomic>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <fstream>
#include <iomanip>
#include <map>
#include <regex>
#include <thread>

#include "archive/bucket/bucket.h"
#include "base/try.h"
#include "retention/transfer.h"

namespace leash::archive {
namespace {

namespace tree = boost::property_tree;

constexpr const char* kChecksumHeader = "x-amz-meta-sha256";
// Stores turn a request away now and then, and expect it again.
constexpr int kTries = 3;
constexpr std::size_t kLongestUrl = 500;

struct Credentials {
  std::string id;
  std::string secret;
  std::string token;
};

// The lines of NAME = VALUE that are in no section or in [default], with the names in capitals.
Result<std::map<std::string, std::string>> read_profile(const std::filesystem::path& file) {
  std::ifstream lines(file);
  if (!lines) return fail("cannot read {}: {}", file.string(), std::strerror(errno));
  if (std::error_code unseen; file_size(file, unseen) > 64'000)
    return fail("{} must be a file of at most 64 kB", file.string());
  std::map<std::string, std::string> profile;
  bool is_default = true;
  for (std::string line; std::getline(lines, line);) {
    boost::erase_first(line, "\xEF\xBB\xBF");
    boost::trim(line);
    if (line.starts_with('[')) is_default = line.starts_with("[default]");
    const std::size_t equals = line.find('=');
    if (is_default && equals != std::string::npos)
      profile[boost::to_upper_copy(boost::trim_copy(line.substr(0, equals)))] =
          line.substr(equals + 1);
  }
  return profile;
}

// The file is read for each request, so it can be replaced while the archive runs.
Result<Credentials> read_credentials(const std::filesystem::path& file) {
  std::map<std::string, std::string> profile;
  if (!file.empty()) profile = TRY(read_profile(file));
  const auto value = [&](const char* name) {
    const char* set = file.empty() ? std::getenv(name) : profile[name].c_str();
    std::istringstream text(set != nullptr ? set : "");
    std::string word;
    (text >> std::ws) >> std::quoted(word, text.peek() == '\'' ? '\'' : '"');
    return word;
  };
  Credentials found{value("AWS_ACCESS_KEY_ID"), value("AWS_SECRET_ACCESS_KEY"),
                    value("AWS_SESSION_TOKEN")};
  if (!found.id.empty() && !found.secret.empty()) return found;
  if (file.empty()) return fail("name a file, or set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  return fail("{} needs aws_access_key_id and aws_secret_access_key under [default]",
              file.string());
}

// A store may take a backslash for a slash, and so file one customer's robot under another.
std::string without_backslashes(const std::string& key) {
  return boost::replace_all_copy(key, "\\", "%5C");
}

// Empty if it is no XML.
tree::ptree parse_xml(const std::string& text) try {
  std::istringstream stream(text);
  tree::ptree parsed;
  tree::read_xml(stream, parsed);
  return parsed;
} catch (const tree::xml_parser_error&) {
  return {};
}

std::string url_escaped(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return escaped.get();
}

// Every store checks it, and one with an object lock needs it.
std::string content_md5(const std::string& bytes) {
  std::array<unsigned char, 16> digest{};
  std::array<unsigned char, 25> text{};
  EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, EVP_md5(), nullptr);
  EVP_EncodeBlock(text.data(), digest.data(), digest.size());
  return reinterpret_cast<const char*>(text.data());
}

class S3Bucket final : public Bucket {
 public:
  struct Settings {
    std::string bucket;  // Its URL.
    std::string prefix;  // Empty, or ends with a slash.
    std::string region;
    std::filesystem::path credentials;
    std::filesystem::path ca_file;
  };

  explicit S3Bucket(Settings settings) : settings_(std::move(settings)) {}

  Result<> put(const std::string& key, const std::string& bytes) override {
    return ask({"PUT", path_of(key), &bytes}).map([](const auto&) {});
  }
  Result<std::optional<Object>> head(const std::string& key) override {
    return ask({"HEAD", path_of(key)});
  }
  Result<std::optional<Object>> get(const std::string& key) override {
    return ask({"GET", path_of(key)});
  }
  Result<std::string> read(const std::string& key, std::uint64_t offset,
                           std::size_t bytes) override {
    const std::string range = fmt::format("{}-{}", offset, offset + bytes - 1);
    std::string part = TRY(ask({"GET", path_of(key), nullptr, range})).value_or(Object()).bytes;
    if (part.size() != bytes) return fail("it did not give the bytes {} of {}", range, key);
    return part;
  }

  Result<Listing> list(const std::string& folder) override {
    const std::string prefix = settings_.prefix + without_backslashes(folder);
    Listing listing;
    std::multimap<std::string, io::FileInfo, std::greater<>> by_day;
    for (std::string token;;) {
      // A signature needs the parameters in this order.
      const std::string query =
          fmt::format("?{}delimiter=%2F&list-type=2&prefix={}",
                      token.empty() ? "" : "continuation-token=" + url_escaped(token) + "&",
                      url_escaped(prefix));
      const tree::ptree xml = parse_xml(TRY(ask({"GET", query})).value_or(Object()).bytes);
      const auto page = xml.get_child_optional("ListBucketResult");
      if (!page) return fail("its answer is no listing of a bucket");
      for (const auto& [kind, entry] : *page) {
        std::string name = entry.get(kind == "Contents" ? "Key" : "Prefix", "");
        if (name.size() <= prefix.size() || !name.starts_with(prefix)) continue;
        name = boost::replace_all_copy(name.substr(prefix.size()), "%5C", "\\");
        if (kind == "Contents") {
          by_day.insert(
              {entry.get("LastModified", "").substr(0, 10) + name, {name, entry.get("Size", 0UL)}});
        } else {
          listing.folders.push_back(name.substr(0, name.size() - 1));
        }
      }
      if (page->get("IsTruncated", "") != "true") break;
      if (std::exchange(token, page->get("NextContinuationToken", "")) == token || token.empty())
        return fail("its listing breaks off");
    }
    for (const auto& [day, file] : by_day) listing.files.push_back(file);
    return listing;
  }

  void close() override { is_closed_ = true; }
  [[nodiscard]] std::string url() const override {
    return settings_.bucket + "/" + settings_.prefix;
  }

 private:
  struct Call {
    std::string method;
    std::string target;  // What follows the bucket in the URL.
    const std::string* body = nullptr;
    std::string range;
  };
  struct Answer {
    long status = 0;
    Object object;
  };

  [[nodiscard]] std::string path_of(const std::string& key) const {
    return "/" + boost::replace_all_copy(url_escaped(settings_.prefix + without_backslashes(key)),
                                         "%2F", "/");
  }

  Result<std::optional<Object>> ask(const Call& call) {
    Answer answer = TRY(perform(call));
    for (int tries = 1; tries < kTries && answer.status >= 500; ++tries) {
      std::this_thread::sleep_for(tries * 100ms);
      answer = TRY(perform(call));
    }
    if (answer.status / 100 == 2) return std::move(answer.object);
    const tree::ptree error = parse_xml(answer.object.bytes);
    const std::string code = error.get("Error.Code", "");
    if (answer.status == 404 && (call.method == "HEAD" || code == "NoSuchKey")) return std::nullopt;
    return fail("it answers a {} with {} {:?}", call.method, answer.status,
                boost::trim_copy(code + " " + error.get("Error.Message", "").substr(0, 200)));
  }

  Result<Answer> perform(const Call& call) {
    const Credentials credentials = TRY(read_credentials(settings_.credentials));
    const std::string sha256 =
        boost::algorithm::hex_lower(retention::sha256_of(call.body != nullptr ? *call.body : ""));
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr,
                                                                        curl_slist_free_all);
    const auto add = [&](std::string_view name, const std::string& value) {
      headers.reset(
          curl_slist_append(headers.release(), fmt::format("{}: {}", name, value).c_str()));
    };
    add("x-amz-content-sha256", sha256);
    if (!credentials.token.empty()) add("x-amz-security-token", credentials.token);

    // It keeps its connection from one request to the next.
    thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl(curl_easy_init(),
                                                                                curl_easy_cleanup);
    curl_easy_reset(curl.get());
    const auto set = [&](CURLoption option, auto value) {
      curl_easy_setopt(curl.get(), option, value);
    };
    if (call.body != nullptr) {
      add(kChecksumHeader, sha256);
      add("content-md5", content_md5(*call.body));
      add("content-type", "application/octet-stream");
      set(CURLOPT_POSTFIELDS, call.body->data());
      set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(call.body->size()));
    }
    set(CURLOPT_URL, (settings_.bucket + call.target).c_str());
    set(CURLOPT_CUSTOMREQUEST, call.method.c_str());
    set(CURLOPT_NOBODY, long{call.method == "HEAD"});
    if (!call.range.empty()) set(CURLOPT_RANGE, call.range.c_str());
    set(CURLOPT_HTTPHEADER, headers.get());
    set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", settings_.region).c_str());
    set(CURLOPT_USERNAME, credentials.id.c_str());
    set(CURLOPT_PASSWORD, credentials.secret.c_str());
    if (!settings_.ca_file.empty()) set(CURLOPT_CAINFO, settings_.ca_file.c_str());
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_CONNECTTIMEOUT, 10L);
    set(CURLOPT_LOW_SPEED_LIMIT, 1000L);
    set(CURLOPT_LOW_SPEED_TIME, 20L);
    set(CURLOPT_NOPROGRESS, 0L);
    set(CURLOPT_XFERINFODATA, &is_closed_);
    set(
        CURLOPT_XFERINFOFUNCTION,
        +[](void* closed, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
          return int{static_cast<std::atomic<bool>*>(closed)->load()};
        });
    Answer answer;
    set(CURLOPT_WRITEDATA, &answer.object.bytes);
    set(
        CURLOPT_WRITEFUNCTION, +[](char* data, std::size_t, std::size_t size, void* into) {
          std::string& bytes = static_cast<std::string*>(into)->append(data, size);
          return bytes.size() <= retention::kMaxSegmentBytes ? size : 0;
        });

    std::array<char, CURL_ERROR_SIZE> words{};
    set(CURLOPT_ERRORBUFFER, words.data());
    const CURLcode code = curl_easy_perform(curl.get());
    set(CURLOPT_ERRORBUFFER, nullptr);
    if (code == CURLE_WRITE_ERROR) return fail("its answer is over 64 MiB");
    if (const std::string_view detail = words.data(); code != CURLE_OK) {
      // With the time that it took, no two warnings would be alike.
      return fail("{} ({})", curl_easy_strerror(code), detail.substr(0, detail.find(" after ")));
    }
    curl_easy_getinfo(curl.get(), CURLINFO_RESPONSE_CODE, &answer.status);
    if (curl_header* noted = nullptr;
        curl_easy_header(curl.get(), kChecksumHeader, 0, CURLH_HEADER, -1, &noted) == CURLHE_OK &&
        boost::all(noted->value, boost::is_xdigit()) &&
        std::strlen(noted->value) == sha256.size()) {
      answer.object.sha256 = boost::algorithm::unhex(std::string(noted->value));
    }
    return answer;
  }

  const Settings settings_;
  std::atomic<bool> is_closed_ = false;
};

}  // namespace

std::shared_ptr<Bucket> read_bucket(config::Table root) {
  if (!root.has("bucket")) return nullptr;
  config::Table table = root.table("bucket");
  constexpr const char* kExample = R"("https://s3.example/BUCKET/PREFIX")";
  table.require("url", kExample);
  std::string url = table.text("url");
  if (url.size() > kLongestUrl) url.clear();
  // No part of the path begins with a dot, and none needs escaping.
  const std::regex form(R"((https?://[\w.:\[\]-]+/\w[\w.-]*)((/\w[\w.-]*)*)/?)");
  std::smatch parts;
  if (!std::regex_match(url, parts, form) && table.has("url"))
    table.refuse("url", fmt::format("must be like {}, where the prefix is optional", kExample));
  const S3Bucket::Settings settings{parts.str(1), (parts.str(2) + "/").substr(1),
                                    table.text("region", "us-east-1"), table.path("credentials"),
                                    table.path("ca_file")};
  if (settings.region.empty() ||
      !boost::all(settings.region, boost::is_alnum() || boost::is_any_of("-_")))
    table.refuse("region", R"(must be like "eu-west-2")");
  if (const auto found = read_credentials(settings.credentials); !found && table.has("url"))
    table.refuse("credentials", found.error().message);
  return std::make_shared<S3Bucket>(settings);
}

}  // namespace leash::archive
