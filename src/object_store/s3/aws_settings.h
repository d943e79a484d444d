#pragma once

#include <map>
#include <optional>

#include "object_store/store_url.h"

/// AWS's usual variables and files. See docs/object-store.md.
namespace walwitness::s3 {

using Environment = std::map<std::string, std::string>;
Environment get_process_environment();

using Profile = std::map<std::string, std::string>;
using Profiles = std::map<std::string, Profile>;

/// Returns the trimmed value of a variable or of a profile's setting, or an empty string.
std::string get_setting(const std::map<std::string, std::string>& settings,
                        const std::string& name);
/// Removes a byte order mark and surrounding white space.
std::string_view trim_text(std::string_view text);
/// Reads a file of at most 1 MiB.
Result<std::string> read_settings_file(const std::string& path);

/// In the config file, a section other than [default] is written [profile NAME].
enum class ProfileFile : uint8_t { kConfig, kCredentials };
/// Adds the settings in `text` to `profiles`. An error names the line, but never its content.
Status parse_profiles(std::string_view text, ProfileFile file, Profiles& profiles);

struct ProfileSelection {
  Profiles profiles;
  /// `profiles` has this name.
  std::string name;
};

/// Reads both files. Fails if AWS_PROFILE names no profile in them.
Result<ProfileSelection> load_profiles(const Environment& environment);

/// What is read once, at the start.
struct AwsSettings {
  Environment environment;
  std::string region;
  /// Replaces AWS's own endpoint of S3.
  std::optional<HttpUrl> endpoint;
  /// The endpoint of the Security Token Service.
  std::string sts_url;
  /// Empty for the system's certificate authorities.
  std::string ca_file;

  /// Returns false for a server of another provider.
  bool is_aws() const;
  /// Returns the URL to which "/KEY" is appended.
  std::string get_bucket_url(const std::string& bucket) const;
};

/// `endpoint` is the value of --object-store-endpoint, and may be empty.
Result<AwsSettings> load_aws_settings(const Environment& environment, const std::string& endpoint);

}  // namespace walwitness::s3
