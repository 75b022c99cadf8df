/* A thread that returns from the library as the collector starts, and then stays out of it, must not hold up another (see ../alarm.go).
 * A signal whose handler sleeps stands for the thread's losing its core. Run it with GOGC=1, so that the collector starts often. */
#include <grouplog.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { BURSTS = 6000, LONGEST_SECONDS = 30 };

static atomic_long replies, bursts;
static atomic_int bursting;

static void nap(long microseconds) { nanosleep(&(struct timespec){0, microseconds * 1000}, NULL); }

static void *make_garbage(void *unused) {
	static char token[200000];
	memset(token, 'a', sizeof token);
	token[0] = token[sizeof token - 1] = '"';
	for (;; replies++) grouplog_free(grouplog_call(GROUPLOG_LIBRARY, "userOf", token, sizeof token, 0).data);
	return unused;
}

static void *call_in_bursts(void *unused) {
	for (;; bursts++) {
		for (bursting = 1; bursting;) grouplog_abi_version();
		for (long seen = replies; replies < seen + 2;) nap(200);
	}
	return unused;
}

static void end_burst(int number) {
	(void)number;
	nap(2000);
	bursting = 0;
}

int main(void) {
	sigaction(SIGUSR1, &(struct sigaction){.sa_handler = end_burst, .sa_flags = SA_ONSTACK | SA_RESTART}, NULL);
	pthread_t maker, caller;
	pthread_create(&maker, NULL, make_garbage, NULL);
	pthread_create(&caller, NULL, call_in_bursts, NULL);
	time_t began = time(NULL), replied = began;
	for (long seen = 0; bursts < BURSTS && replied - began < LONGEST_SECONDS; nap(300)) {
		if (bursting) {
			pthread_kill(caller, SIGUSR1);
			nap(2500);
		}
		if (replies != seen) {
			seen = replies;
			replied = time(NULL);
		} else if (time(NULL) - replied >= LONGEST_SECONDS) {
			fprintf(stderr, "the library froze after %ld bursts\n", (long)bursts);
			_exit(1);
		}
	}
	fprintf(stderr, "ok: no freeze in %ld bursts\n", (long)bursts);
	_exit(0);
}
