// The threads of the C++ library.
#include <atomic>
#include <condition_variable>
#include <future>
#include <iostream>
#include <latch>
#include <shared_mutex>
#include <thread>
#include <vector>

using namespace std::chrono_literals;

static std::atomic<int> ended, turn;
struct Counted {
  long uses = 0;
  ~Counted() { ended += uses; }
};
static thread_local Counted counted;

extern "C" __attribute__((noipa)) long advance(long n) {
  if (counted.uses++; n == 5) throw std::runtime_error("five");
  std::this_thread::sleep_for(1ms * (8 - n));
  return n * n;
}

int main() {
  std::vector<std::future<long>> squares;
  for (long n = 0; n < 6; n++) squares.push_back(std::async(std::launch::async, advance, n));
  for (auto &square : squares) try {
      std::cout << square.get() << '\n';
    } catch (const std::exception &e) {
      std::cout << e.what() << '\n';
    }
  std::promise<int> unkept;
  std::cout << ended << ' ' << (unkept.get_future().wait_for(5ms) == std::future_status::timeout) << '\n';

  std::atomic<bool> isDone;
  std::jthread sleeper([&] { std::this_thread::sleep_for(5ms), isDone = true; });
  for (auto end = std::chrono::steady_clock::now() + 60s; !isDone && std::chrono::steady_clock::now() < end;) {}
  std::cout << isDone << '\n';

  std::latch ready(3);
  std::once_flag once;
  std::vector<std::jthread> threads;
  for (int id = 2; id >= 0; id--)
    threads.emplace_back([&, id](std::stop_token stop) {
      ready.arrive_and_wait();
      std::call_once(once, [] { std::this_thread::sleep_for(1ms), std::cout << "once\n"; });
      for (int seen; (seen = turn) != id;) turn.wait(seen);
      std::cout << "thread " << id << '\n';
      turn++, turn.notify_all();
      while (!stop.stop_requested()) std::this_thread::yield();
    });
  while (turn < 3) std::this_thread::sleep_for(1ms);
}
