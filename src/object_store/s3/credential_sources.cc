#include "object_store/s3/credential_sources.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/check.h"
#include "io/file_descriptor.h"
#include "io/process.h"
#include "object_store/s3/responses.h"

namespace walwitness::s3 {
namespace {

constexpr char kInstanceMetadataUrl[] = "http://169.254.169.254";
constexpr char kContainerMetadataUrl[] = "http://169.254.170.2";
/// Besides loopback, the hosts to which AWS's SDKs send a container's token without TLS.
constexpr std::array<std::string_view, 3> kContainerHosts = {"169.254.170.2", "169.254.170.23",
                                                             "[fd00:ec2::23]"};
constexpr Duration kMetadataConnectTimeout = std::chrono::seconds(1);
constexpr size_t kMaxSourceProfileCount = 8;
constexpr int kCancellationPollMilliseconds = 50;

/// Names `source` in the credentials, or in the error.
Result<Credentials> set_source(const std::string& source, Result<Credentials> credentials) {
  if (!credentials) {
    return make_error(ErrorCode::kPermissionDenied, "no credentials from {}: {}", source,
                      credentials.error().message);
  }
  credentials->source = source;
  return credentials;
}

Result<std::string> read_token_file(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, read_settings_file(path));
  return std::string(trim_text(text));
}

Result<std::string> format_header(std::string_view name, std::string_view token) {
  if (!has_control_character(token)) return fmt::format("{}: {}", name, token);
  return make_error(ErrorCode::kInvalidArgument, "the token for {} contains a control character",
                    name);
}

class CredentialChain {
 public:
  CredentialChain(const AwsSettings& settings, HttpClient& client, RequestMonitor& monitor)
      : settings_(settings), client_(client), monitor_(monitor) {}

  Result<Credentials> fetch_first() {
    if (has_variable("AWS_ACCESS_KEY_ID") || has_variable("AWS_SECRET_ACCESS_KEY")) {
      return set_source("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", read_variables());
    }
    const Result<ProfileSelection> selection = load_profiles(settings_.environment);
    if (!selection) return set_source("AWS's files", make_error(selection.error()));
    if (auto credentials = fetch_from_profile(selection->profiles, selection->name, 0)) {
      return set_source(fmt::format("AWS profile '{}'", selection->name), std::move(*credentials));
    }
    if (has_variable("AWS_WEB_IDENTITY_TOKEN_FILE")) {
      return set_source(
          "AWS_WEB_IDENTITY_TOKEN_FILE",
          exchange_web_identity(get_variable("AWS_WEB_IDENTITY_TOKEN_FILE"),
                                {{"role_arn", get_variable("AWS_ROLE_ARN")},
                                 {"role_session_name", get_variable("AWS_ROLE_SESSION_NAME")}}));
    }
    if (has_variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") ||
        has_variable("AWS_CONTAINER_CREDENTIALS_FULL_URI")) {
      return set_source("the container's credential endpoint", fetch_from_container());
    }
    const std::string advice =
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE";
    // An instance's role is of no use at another provider's server.
    if (is_instance_metadata_disabled() ||
        (!settings_.is_aws() && !has_variable("AWS_EC2_METADATA_SERVICE_ENDPOINT"))) {
      return make_error(ErrorCode::kPermissionDenied, "no credentials are configured; {}", advice);
    }
    Result<Credentials> credentials = set_source("the instance's role", fetch_from_instance());
    if (!credentials) credentials.error().message += "; without a role, " + advice;
    return credentials;
  }

 private:
  std::string get_variable(const std::string& name) const {
    return get_setting(settings_.environment, name);
  }
  bool has_variable(const std::string& name) const { return !get_variable(name).empty(); }
  bool is_instance_metadata_disabled() const {
    return ::strcasecmp(get_variable("AWS_EC2_METADATA_DISABLED").c_str(), "true") == 0;
  }

  Result<Credentials> read_variables() const {
    return validate_credentials({get_variable("AWS_ACCESS_KEY_ID"),
                                 get_variable("AWS_SECRET_ACCESS_KEY"),
                                 get_variable("AWS_SESSION_TOKEN")});
  }

  static std::optional<Result<Credentials>> read_profile_keys(const Profile& profile) {
    Credentials credentials{get_setting(profile, "aws_access_key_id"),
                            get_setting(profile, "aws_secret_access_key"),
                            get_setting(profile, "aws_session_token")};
    if (credentials.access_key_id.empty() && credentials.secret_access_key.empty()) return {};
    return validate_credentials(std::move(credentials));
  }

  /// Returns nullopt if the profile says nothing about credentials. `depth` counts the profiles
  /// whose source_profile has led here.
  std::optional<Result<Credentials>> fetch_from_profile(const Profiles& profiles,
                                                        const std::string& name, size_t depth) {
    if (!profiles.contains(name)) return std::nullopt;
    const Profile& profile = profiles.at(name);
    std::optional<Result<Credentials>> keys = read_profile_keys(profile);
    // The keys of a source profile precede its role, so that a profile can be its own source.
    if (keys && (depth > 0 || !profile.contains("role_arn"))) return keys;
    if (profile.contains("web_identity_token_file")) {
      return exchange_web_identity(profile.at("web_identity_token_file"), profile);
    }
    if (profile.contains("role_arn")) return assume_role(profiles, profile, depth);
    if (profile.contains("credential_process")) {
      return run_credential_process(profile.at("credential_process"));
    }
    if (profile.contains("sso_session") || profile.contains("sso_start_url")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "single sign-on is not supported; use a credential_process");
    }
    return std::nullopt;
  }

  Result<Credentials> fetch_role_source(const Profiles& profiles, const Profile& profile,
                                        size_t depth) {
    const std::string source = get_setting(profile, "credential_source");
    if (source == "Environment") return read_variables();
    if (source == "EcsContainer") return fetch_from_container();
    if (source == "Ec2InstanceMetadata") return fetch_from_instance();
    if (depth == kMaxSourceProfileCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "source_profile leads through more than {} profiles, or in a cycle", depth);
    }
    auto credentials =
        fetch_from_profile(profiles, get_setting(profile, "source_profile"), depth + 1);
    if (credentials) return std::move(*credentials);
    return make_error(ErrorCode::kInvalidArgument,
                      "role_arn needs a source_profile that has credentials, or a "
                      "credential_source of Environment, EcsContainer or Ec2InstanceMetadata");
  }

  Result<Credentials> assume_role(const Profiles& profiles, const Profile& profile, size_t depth) {
    ASSIGN_OR_RETURN(const Credentials source, fetch_role_source(profiles, profile, depth));
    return call_sts("AssumeRole", profile, {{"ExternalId", get_setting(profile, "external_id")}},
                    &source, {source.secret_access_key, source.session_token});
  }

  Result<Credentials> exchange_web_identity(const std::string& token_path, const Profile& role) {
    ASSIGN_OR_RETURN(const std::string token, read_token_file(token_path));
    return call_sts("AssumeRoleWithWebIdentity", role, {{"WebIdentityToken", token}}, nullptr,
                    {token, escape_url_component(token)});
  }

  Result<Credentials> call_sts(std::string_view action, const Profile& role,
                               std::map<std::string, std::string> parameters,
                               const Credentials* signer, const std::vector<std::string>& secrets) {
    const std::string session_name = get_setting(role, "role_session_name");
    parameters["RoleArn"] = get_setting(role, "role_arn");
    parameters["RoleSessionName"] = session_name.empty() ? "walwitness" : session_name;
    parameters["DurationSeconds"] = get_setting(role, "duration_seconds");
    HttpRequest request{.method = "POST",
                        .url = settings_.sts_url,
                        .headers = {"Content-Type: application/x-www-form-urlencoded"},
                        .form = fmt::format("Action={}&Version=2011-06-15", action),
                        .credentials = signer,
                        .signing_scope = settings_.region + ":sts"};
    for (const auto& [name, value] : parameters) {
      if (!value.empty()) request.form += fmt::format("&{}={}", name, escape_url_component(value));
    }
    ASSIGN_OR_RETURN(const HttpResponse response, client_.send_request(monitor_, request));
    if (response.status == 200) return parse_sts_credentials(response.body.view());
    return make_error(ErrorCode::kPermissionDenied, "{} at {}: {}", action, settings_.sts_url,
                      classify_error(response, secrets).error.message);
  }

  Result<std::string> request_metadata(std::string method, std::string url,
                                       std::vector<std::string> headers) {
    ASSIGN_OR_RETURN(const HttpResponse response,
                     client_.send_request(monitor_, {.method = std::move(method),
                                                     .url = std::move(url),
                                                     .headers = std::move(headers),
                                                     .bypasses_proxy = true,
                                                     .connect_timeout = kMetadataConnectTimeout}));
    if (response.status == 200) return std::string(trim_text(response.body.view()));
    return make_error(ErrorCode::kPermissionDenied, "the service answered HTTP {}",
                      response.status);
  }

  Result<Credentials> fetch_from_container() {
    const std::string relative_url = get_variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI");
    const std::string url = relative_url.empty()
                                ? get_variable("AWS_CONTAINER_CREDENTIALS_FULL_URI")
                                : kContainerMetadataUrl + relative_url;
    ASSIGN_OR_RETURN(const HttpUrl parsed, parse_http_url("its URL", url));
    if (!parsed.is_https && !parsed.is_loopback() &&
        std::ranges::count(kContainerHosts, parsed.host) == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "host {} needs https://, because it is neither on loopback nor an address "
                        "of ECS or EKS",
                        parsed.host);
    }
    std::string token = get_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN");
    if (has_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")) {
      ASSIGN_OR_RETURN(token,
                       read_token_file(get_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")));
    }
    std::vector<std::string> headers;
    if (!token.empty()) {
      ASSIGN_OR_RETURN(headers.emplace_back(), format_header("Authorization", token));
    }
    ASSIGN_OR_RETURN(const std::string text, request_metadata("GET", url, headers));
    return parse_json_credentials(text);
  }

  /// Uses version 2 of the instance metadata service.
  Result<Credentials> fetch_from_instance() {
    if (is_instance_metadata_disabled()) {
      return make_error(ErrorCode::kInvalidArgument, "AWS_EC2_METADATA_DISABLED is true");
    }
    const std::string variable = "AWS_EC2_METADATA_SERVICE_ENDPOINT";
    ASSIGN_OR_RETURN(const HttpUrl service,
                     parse_http_url(variable, has_variable(variable) ? get_variable(variable)
                                                                     : kInstanceMetadataUrl));
    ASSIGN_OR_RETURN(const std::string token,
                     request_metadata("PUT", service.origin + "/latest/api/token",
                                      {"X-aws-ec2-metadata-token-ttl-seconds: 60"}));
    ASSIGN_OR_RETURN(const std::string header, format_header("X-aws-ec2-metadata-token", token));
    const std::string url = service.origin + "/latest/meta-data/iam/security-credentials/";
    ASSIGN_OR_RETURN(const std::string role, request_metadata("GET", url, {header}));
    ASSIGN_OR_RETURN(const std::string text,
                     request_metadata("GET", url + escape_url_component(role), {header}));
    return parse_json_credentials(text);
  }

  /// The command's standard error is discarded, because it may contain a secret.
  Result<Credentials> run_credential_process(const std::string& command) {
    std::array<int, 2> descriptors{-1, -1};
    const bool has_pipe = ::pipe2(descriptors.data(), O_CLOEXEC) == 0;
    const FileDescriptor input(descriptors[0]);
    FileDescriptor output(descriptors[1]);
    const FileDescriptor null_device(::open("/dev/null", O_WRONLY | O_CLOEXEC));
    if (!has_pipe || !null_device.is_open()) {
      return make_error(ErrorCode::kUnavailable, "cannot run credential_process: {}",
                        describe_errno());
    }
    ASSIGN_OR_RETURN(const auto process,
                     ChildProcess::start({"/bin/sh", "-c", command}, ProcessSession::kNew,
                                         output.get(), null_device.get()));
    output = FileDescriptor();
    std::string text;
    // poll ignores a negative descriptor, which marks the end of the output.
    for (pollfd entry{input.get(), POLLIN, 0}; entry.fd >= 0 || !process->has_exited();) {
      if (monitor_.is_cancelled() || text.size() > kMiB) {
        ::kill(-process->get_pid(), SIGKILL);
        return make_error(ErrorCode::kTimeout, "credential_process did not finish");
      }
      if (::poll(&entry, 1, kCancellationPollMilliseconds) <= 0) continue;
      std::array<char, 4096> buffer{};
      const ssize_t size = ::read(entry.fd, buffer.data(), buffer.size());
      if (size > 0) text.append(buffer.data(), size);
      if (size == 0) entry.fd = -1;
    }
    if (const int status = process->wait_for_exit(); status != 0) {
      return make_error(ErrorCode::kPermissionDenied, "credential_process ended with status {}",
                        status);
    }
    return parse_json_credentials(text);
  }

  const AwsSettings& settings_;
  HttpClient& client_;
  RequestMonitor& monitor_;
};

}  // namespace

Result<Credentials> fetch_credentials(const AwsSettings& settings, HttpClient& client,
                                      RequestMonitor& monitor) {
  return CredentialChain(settings, client, monitor).fetch_first();
}

}  // namespace walwitness::s3
