#include "object_store/s3/aws_settings.h"

#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "base/check.h"
#include "io/local_files.h"
#include "walwitness/types.h"

namespace walwitness::s3 {
namespace {

constexpr size_t kNone = std::string_view::npos;
constexpr size_t kMaxRegionBytes = 63;

/// Returns nullopt for a section that is not a profile.
std::optional<std::string> get_profile_name(std::string_view section, ProfileFile file) {
  if (file == ProfileFile::kCredentials || section == "default") return std::string(section);
  if (!section.starts_with("profile ") && !section.starts_with("profile\t")) return std::nullopt;
  return std::string(trim_text(section.substr(8)));
}

std::string_view remove_comment(std::string_view value) {
  for (const std::string_view marker : {" #", "\t#", " ;", "\t;"}) {
    value = value.substr(0, value.find(marker));
  }
  return trim_text(value);
}

Status load_profile_file(const Environment& environment, const std::string& variable,
                         std::string_view default_name, ProfileFile file, Profiles& profiles) {
  const std::string home = get_setting(environment, "HOME");
  std::string path = get_setting(environment, variable);
  const bool is_default = path.empty();
  if (is_default) path = fmt::format("~/.aws/{}", default_name);
  if (path.starts_with("~/")) {
    if (home.empty()) return {};
    path.replace(0, 1, home);
  }
  // A service's sandbox may hide the home directory.
  if (::access(path.c_str(), F_OK) != 0 && (is_default || errno == ENOENT)) return {};
  ASSIGN_OR_RETURN(const std::string text, read_settings_file(path));
  const Status status = parse_profiles(text, file, profiles);
  if (status) return {};
  return make_error(status.error().code, "{}: {}", path, status.error().message);
}

struct NamedValue {
  std::string source;
  std::string value;
};

NamedValue select_first(std::initializer_list<NamedValue> candidates) {
  const auto* found = std::ranges::find_if(
      candidates, [](const NamedValue& candidate) { return !candidate.value.empty(); });
  return found != candidates.end() ? *found : NamedValue{};
}

Result<std::optional<HttpUrl>> parse_endpoint(const NamedValue& endpoint) {
  if (endpoint.value.empty()) return std::nullopt;
  ASSIGN_OR_RETURN(HttpUrl url, parse_http_url(endpoint.source, endpoint.value));
  if (url.path != "/" || url.has_query) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} must have no path or query; the bucket belongs in --object-store",
                      endpoint.source);
  }
  return url;
}

std::string get_aws_domain(const std::string& region) {
  return region + (region.starts_with("cn-") ? ".amazonaws.com.cn" : ".amazonaws.com");
}

Status validate_region(const NamedValue& region) {
  if (region.value.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the bucket's region is unknown; set AWS_REGION, or 'region' in the AWS "
                      "profile, or --object-store-endpoint for a server other than AWS's");
  }
  const auto is_valid = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '-' || byte == '_';
  };
  if (region.value.size() <= kMaxRegionBytes && std::ranges::all_of(region.value, is_valid)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} must have at most {} characters of [A-Za-z0-9_-]", region.source,
                    kMaxRegionBytes);
}

}  // namespace

Environment get_process_environment() {
  Environment environment;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const size_t index = text.find('=');
    if (index != kNone) environment.emplace(text.substr(0, index), text.substr(index + 1));
  }
  return environment;
}

std::string get_setting(const std::map<std::string, std::string>& settings,
                        const std::string& name) {
  const auto entry = settings.find(name);
  return std::string(entry != settings.end() ? trim_text(entry->second) : "");
}

std::string_view trim_text(std::string_view text) {
  constexpr std::string_view kWhiteSpace = " \t\r\n";
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  text.remove_prefix(std::min(text.find_first_not_of(kWhiteSpace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhiteSpace) + 1);
}

Result<std::string> read_settings_file(const std::string& path) {
  return read_file(path, kMiB);
}

Status parse_profiles(std::string_view text, ProfileFile file, Profiles& profiles) {
  Profile ignored_section;
  Profile* profile = nullptr;
  // Lines that are indented further than the last setting are its nested settings.
  size_t setting_indentation = kNone;
  std::istringstream lines{std::string(text)};
  std::string raw_line;
  for (size_t line_number = 1; std::getline(lines, raw_line); ++line_number) {
    const std::string_view line = trim_text(raw_line);
    const size_t indentation = raw_line.find_first_not_of(" \t");
    if (line.empty() || line.front() == '#' || line.front() == ';' ||
        indentation > setting_indentation) {
      continue;
    }
    if (const size_t end_index = line.find(']'); line.front() == '[' && end_index != kNone) {
      const auto name = get_profile_name(trim_text(line.substr(1, end_index - 1)), file);
      profile = name ? &profiles[*name] : &ignored_section;
      setting_indentation = kNone;
      continue;
    }
    const size_t separator_index = line.find('=');
    if (profile == nullptr || separator_index == kNone || separator_index == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {} is neither [PROFILE] nor NAME = VALUE below one", line_number);
    }
    std::string name(trim_text(line.substr(0, separator_index)));
    for (char& character : name) character = std::tolower(static_cast<unsigned char>(character));
    (*profile)[name] = remove_comment(line.substr(separator_index + 1));
    setting_indentation = indentation;
  }
  return {};
}

Result<ProfileSelection> load_profiles(const Environment& environment) {
  ProfileSelection selection{.profiles = {{"default", {}}},
                             .name = get_setting(environment, "AWS_PROFILE")};
  if (selection.name.empty()) selection.name = "default";
  RETURN_IF_ERROR(load_profile_file(environment, "AWS_CONFIG_FILE", "config", ProfileFile::kConfig,
                                    selection.profiles));
  RETURN_IF_ERROR(load_profile_file(environment, "AWS_SHARED_CREDENTIALS_FILE", "credentials",
                                    ProfileFile::kCredentials, selection.profiles));
  if (selection.profiles.contains(selection.name)) return selection;
  return make_error(ErrorCode::kInvalidArgument,
                    "AWS_PROFILE is '{}', but neither AWS's config file nor its credentials file "
                    "has that profile",
                    selection.name);
}

bool AwsSettings::is_aws() const {
  return !endpoint || endpoint->host.ends_with(".amazonaws.com") ||
         endpoint->host.ends_with(".amazonaws.com.cn");
}

std::string AwsSettings::get_bucket_url(const std::string& bucket) const {
  if (endpoint) return fmt::format("{}/{}", endpoint->origin, bucket);
  // AWS's wildcard certificate does not cover a host name with further dots.
  return bucket.find('.') == kNone
             ? fmt::format("https://{}.s3.{}", bucket, get_aws_domain(region))
             : fmt::format("https://s3.{}/{}", get_aws_domain(region), bucket);
}

Result<AwsSettings> load_aws_settings(const Environment& environment, const std::string& endpoint) {
  ASSIGN_OR_RETURN(const ProfileSelection selection, load_profiles(environment));
  const auto from_variable = [&](const std::string& name) {
    return NamedValue{name, get_setting(environment, name)};
  };
  const auto from_profile = [&](const std::string& name) {
    return NamedValue{fmt::format("{} of AWS profile '{}'", name, selection.name),
                      get_setting(selection.profiles.at(selection.name), name)};
  };
  const NamedValue common_endpoint =
      select_first({from_variable("AWS_ENDPOINT_URL"), from_profile("endpoint_url")});
  AwsSettings settings{
      .environment = environment,
      .ca_file = select_first({from_variable("AWS_CA_BUNDLE"), from_profile("ca_bundle")}).value};
  ASSIGN_OR_RETURN(settings.endpoint,
                   parse_endpoint(select_first({{"--object-store-endpoint", endpoint},
                                                from_variable("AWS_ENDPOINT_URL_S3"),
                                                common_endpoint})));
  const NamedValue region = select_first({from_variable("AWS_REGION"),
                                          from_variable("AWS_DEFAULT_REGION"),
                                          from_profile("region"),
                                          {"", settings.is_aws() ? "" : "us-east-1"}});
  RETURN_IF_ERROR(validate_region(region));
  settings.region = region.value;
  ASSIGN_OR_RETURN(
      std::optional<HttpUrl> sts_endpoint,
      parse_endpoint(select_first({from_variable("AWS_ENDPOINT_URL_STS"), common_endpoint})));
  // MinIO and Ceph issue temporary credentials at the address of the store.
  if (!sts_endpoint && !settings.is_aws()) sts_endpoint = settings.endpoint;
  settings.sts_url =
      (sts_endpoint ? sts_endpoint->origin : "https://sts." + get_aws_domain(region.value)) + "/";
  return settings;
}

}  // namespace walwitness::s3
