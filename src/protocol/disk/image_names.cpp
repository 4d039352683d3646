#include "protocol/disk/image_names.hpp"

#include <boost/algorithm/hex.hpp>
#include <charconv>

#include "base/format.hpp"

namespace tidelock::protocol::disk {

constexpr std::array<std::string_view, 3> kKinds{"window", "queue", "dropped"};

std::string ImageId::file() const {
  return formatted("{}-{}-{}-{}-{}", use ? kKinds[number_of(*use)] : kKinds.back(), job, window,
                   serial, boost::algorithm::hex_lower(name));
}

std::optional<ImageId> ImageId::of(std::string_view file) try {
  std::string_view rest = file;
  const auto next_word = [&] {
    const std::string_view word = rest.substr(0, rest.find('-'));
    rest.remove_prefix(std::min(word.size() + 1, rest.size()));
    return word;
  };
  const auto kind = std::ranges::find(kKinds, next_word());
  if (kind == kKinds.end()) return std::nullopt;
  ImageId id;
  if (*kind != kKinds.back()) id.use = static_cast<wire::MirrorUse>(kind - kKinds.begin());
  const auto read = [&](auto& number) {
    const std::string_view word = next_word();
    std::from_chars(word.begin(), word.end(), number);
  };
  read(id.job), read(id.window), read(id.serial);
  id.name = boost::algorithm::unhex(std::string(rest));
  if (id.name.empty() || wire::CheckpointName::of(id.name).text() != id.name) return std::nullopt;
  return id.file() == file ? std::optional(id) : std::nullopt;
} catch (const boost::algorithm::hex_decode_error&) {
  return std::nullopt;
}

std::vector<ImageId> unlisted_images(const std::vector<std::string>& files) {
  std::map<std::string, ImageId> latest;
  for (const std::string& file : files) {
    if (const auto id = ImageId::of(file); id && id->window < ImageId::kFirstWindow)
      latest[id->name] = std::max(latest[id->name], *id);
  }
  std::vector<ImageId> images;
  for (const auto& [name, id] : latest) {
    if (id.use) images.push_back(id);
  }
  return images;
}

}  // namespace tidelock::protocol::disk
