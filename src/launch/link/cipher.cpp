#include "launch/link/cipher.hpp"

#include <sodium.h>

#include <stdexcept>

#include "base/format.hpp"
#include "engine/engine.hpp"
#include "engine/net/proof.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kVersionBytes = 16;
constexpr std::size_t kKeyTagAt = engine::kAdminGreeting.size() + kVersionBytes;
constexpr std::size_t kKeyTagBytes = 8;
constexpr std::size_t kTagBytes = crypto_aead_chacha20poly1305_ietf_ABYTES;

const unsigned char* raw(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* writable(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

Key derive(const Key& job_key, const std::string& transcript) {
  return engine::keyed_hash(job_key, std::as_bytes(std::span(transcript)));
}

}  // namespace

Cipher::Cipher(const Key& job_key, Side side)
    : job_key_(job_key), side_(side), greeting_(engine::kAdminGreeting) {
  greeting_ += TIDELOCK_VERSION;
  greeting_.resize(kGreetingBytes);
  std::copy_n(derive(job_key, "key tag").begin(), kKeyTagBytes, &greeting_[kKeyTagAt]);
  const std::size_t fixed = kKeyTagAt + kKeyTagBytes;
  randombytes_buf(greeting_.data() + fixed, kGreetingBytes - fixed);
}

std::string Cipher::key_tag(const Key& job_key) {
  return key_tag_in(Cipher(job_key, Side::kAnswerer).greeting());
}

std::string Cipher::key_tag_in(std::string_view greeting) {
  const unsigned char* tag = raw(greeting) + kKeyTagAt;
  return formatted("{:02x}", fmt::join(tag, tag + kKeyTagBytes, ""));
}

void Cipher::accept_greeting(std::string_view theirs) {
  if (!theirs.starts_with(engine::kAdminGreeting)) throw std::runtime_error("it is not Tidelock");
  std::string_view version = theirs.substr(engine::kAdminGreeting.size(), kVersionBytes);
  version = version.substr(0, version.find('\0'));
  if (version != TIDELOCK_VERSION) {
    version = version.substr(0, version.find_first_not_of("0123456789."));  // safe to print
    throw std::runtime_error(
        formatted("it runs Tidelock \"{}\", and this is \"{}\"", version, TIDELOCK_VERSION));
  }
  const bool calling = side_ == Side::kCaller;
  const std::string both =
      calling ? greeting_ + std::string(theirs) : std::string(theirs) + greeting_;
  out_.key = derive(job_key_, both + (calling ? "call" : "answer"));
  in_.key = derive(job_key_, both + (calling ? "answer" : "call"));
  ready_ = true;
}

std::string Cipher::seal(std::string_view plain) {
  std::string sealed(plain.size() + kTagBytes, '\0');
  crypto_aead_chacha20poly1305_ietf_encrypt(writable(sealed), nullptr, raw(plain), plain.size(),
                                            nullptr, 0, nullptr, out_.nonce.data(),
                                            out_.key.data());
  sodium_increment(out_.nonce.data(), out_.nonce.size());
  return sealed;
}

std::string Cipher::open(std::string_view sealed) {
  std::string plain(sealed.size(), '\0');
  if (crypto_aead_chacha20poly1305_ietf_decrypt(writable(plain), nullptr, nullptr, raw(sealed),
                                                sealed.size(), nullptr, 0, in_.nonce.data(),
                                                in_.key.data()) != 0) {
    throw WrongKey();
  }
  sodium_increment(in_.nonce.data(), in_.nonce.size());
  plain.resize(sealed.size() - kTagBytes);
  return plain;
}

}  // namespace tidelock::launch
