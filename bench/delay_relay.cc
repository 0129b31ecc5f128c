// Relays packets between the new TUN devices tun0 and tun1, which gives them a round-trip time.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <string>
#include <string_view>
#include <thread>
#include <tuple>

namespace {

using Clock = std::chrono::steady_clock;

constexpr int kMaxReadCountPerStep = 32;

int create_device(std::string_view name) {
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (device < 0 || ioctl(device, TUNSETIFF, &request) != 0) {
    std::perror("cannot create a TUN device");
    std::_Exit(1);
  }
  return device;
}

[[noreturn]] void relay_packets(int source, int destination, Clock::duration delay) {
  struct Packet {
    Clock::time_point due_time;
    std::string bytes;
  };
  std::deque<Packet> queue;
  std::array<char, 65'536> buffer{};
  while (true) {
    for (int count = 0; count < kMaxReadCountPerStep; ++count) {
      const ssize_t size = read(source, buffer.data(), buffer.size());
      if (size <= 0) break;
      queue.push_back({Clock::now() + delay, std::string(buffer.data(), size)});
    }
    const Clock::time_point now = Clock::now();
    for (; !queue.empty() && queue.front().due_time <= now; queue.pop_front()) {
      std::ignore = write(destination, queue.front().bytes.data(), queue.front().bytes.size());
    }
    const auto wait_ns = queue.empty() ? std::nano::den : (queue.front().due_time - now).count();
    const timespec timeout{wait_ns / std::nano::den, wait_ns % std::nano::den};
    pollfd readable{.fd = source, .events = POLLIN};
    ppoll(&readable, 1, &timeout, nullptr);
  }
}

}  // namespace

int main(int argc, char** argv) {
  const std::chrono::milliseconds round_trip(argc == 2 ? std::strtol(argv[1], nullptr, 10) : 0);
  if (round_trip.count() <= 0) {
    std::ignore = std::fputs("usage: delay_relay ROUND_TRIP_MS\n", stderr);
    return 2;
  }
  const Clock::duration delay = Clock::duration(round_trip) / 2;
  const int first = create_device("tun0");
  const int second = create_device("tun1");
  const std::jthread reverse(relay_packets, second, first, delay);
  relay_packets(first, second, delay);
}
