#include "engine/net/handshake.hpp"

#include <sodium.h>

namespace tidelock::engine {
namespace {

enum class Step : std::uint64_t { kHello, kChallenge, kProof };

Proof sign(const Key& key, Step step, Hello hello, const Nonce& nonce) {
  hello.proof = {};
  const struct {
    Step step;
    Hello hello;
    Nonce nonce;
  } text{step, hello, nonce};
  static_assert(std::has_unique_object_representations_v<decltype(text)>);
  Proof proof;
  crypto_generichash(proof.data(), proof.size(), reinterpret_cast<const unsigned char*>(&text),
                     sizeof text, key.data(), key.size());
  return proof;
}

bool same(const Proof& left, const Proof& right) {
  return crypto_verify_32(left.data(), right.data()) == 0;
}

Nonce fresh_nonce() {
  Nonce nonce;
  randombytes_buf(nonce.data(), nonce.size());
  return nonce;
}

}  // namespace

Hello make_hello(const Key& key, Use use, MachineId from, MachineId to, std::uint64_t generation) {
  Hello hello{.use = use, .from = from, .to = to, .generation = generation, .nonce = fresh_nonce()};
  hello.proof = sign(key, Step::kHello, hello, {});
  return hello;
}

Challenge make_challenge(const Key& key, const Hello& hello) {
  const Nonce nonce = fresh_nonce();
  return {nonce, sign(key, Step::kChallenge, hello, nonce)};
}

Proof make_proof(const Key& key, const Hello& hello, const Challenge& challenge) {
  return sign(key, Step::kProof, hello, challenge.nonce);
}

bool genuine(const Key& key, const Hello& hello) {
  return same(hello.proof, sign(key, Step::kHello, hello, {}));
}

bool genuine(const Key& key, const Hello& hello, const Challenge& challenge) {
  return same(challenge.proof, sign(key, Step::kChallenge, hello, challenge.nonce));
}

bool genuine(const Key& key, const Hello& hello, const Challenge& challenge, const Proof& proof) {
  return same(proof, make_proof(key, hello, challenge));
}

}  // namespace tidelock::engine
